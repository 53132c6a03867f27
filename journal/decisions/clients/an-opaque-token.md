# Clients no longer read or build a token's bytes

- About: the texts that clients join in place of building tokens, the label for rows, and what earlier clients allow
- State: current
- Test: `TestEachUnansweredWriteLiesBelowTheNext`, `TestALabelShowsOnlyOnATokenWithoutValues`, `TestOnlyAConnectionThatAsksGetsLabels`

## The problem

A fourth client would have had to copy all of this from the Node.js and Python ones, which each had a hand-written XXH64:

| what they did with the bytes | now |
| --- | --- |
| Built a token with only a time, to pass a write that got no answer | They join `w-<time>-<count>`. |
| Walked past the bypass and the restart to the era, and looked for a padded varint | A token without values begins with `r`. |
| Read a token's cluster | They compare four characters with a sample's. |
| Read a bypass out of a token, to see whether it had a time | Any part that begins with `d` may have none. |
| Checked the checksum in middleware and cookies | They still do; see [below](#the-checksum-stays). |
| Sealed a message's stamp for a write that could not leave yet (Node.js) | The ID is `at-<random>.<token>+0`. |
| Turned a resend whose TTL had ended into a delete with the next ID | They add `LATE`, and the server does that. |
| Had to use `WP.LOAD` in place of `WP.ROWS` after a fallback | `WP.ROWS` misses such rows itself. Clients still skip it when they can see that it would. |

The Go client still merges tokens and joins views, but with the server's own package. That keeps its tokens short with no trip. It builds none any more.

## The part for an unanswered write

The first plan was to join the write's ID. But an outage would then add a part for each failed write, and a client could not merge them. One time is not enough either: a write's version is its ID or its token's time plus two, whichever is higher, so two failed writes with a leading token need four. The count is that depth. Parts merge by the highest of each number, so passing one back and forth changes nothing. A sum of counts would have doubled at each hop.

Earlier clients refuse the part. The only texts that they carry blindly are marks, and a time would fit in a mark's era. That was rejected: the Go client keeps the lower of two eras, and with several clusters it would never resolve the mark, which is a silent wrong answer in place of a loud error.

## The label

Tokens do not expire, so an old one with values may reach a new client. The visible flag must therefore mean "no values", and its absence must be the safe case. These were weighed, and only the last was built:

| option | why not |
| --- | --- |
| The 17th character, which already differs | Only while there has been no loss and no restart from disks. Every upgrade is one. |
| The low bit of the token's time | Old tokens would have it by chance. |
| A trailing `.new`, which earlier clients drop | A proxy that joins a token with an empty session's makes the same text. |
| A new format for tokens with values too | Earlier clients would see no values in it, and ask the database. |
| A new format for tokens without values, for everybody | Earlier Go clients cannot merge a format that they do not know, so one read of 100 shards would leave 100 tokens in a header. |
| **The same, on connections that send `CLIENT CAPA LABELS`** | |

An earlier client then meets the format only from a new service, and its first cache call replaces it. It rightly sees no values there. It does not see a bypass in it, which is why `WP.ROWS` now minds those. A bypass with no time stays a part of its own beside a labelled token, so that a Go service that falls back in an outage does not end its Python callee's fallback.

## The checksum stays

d34f3f3a took the hash out too, and checked only a part's shape. A damaged header then reached its handler, which ran until its first cache call, where the released manual promises 400. One damaged cookie cost an error, and the response took the good cookies away with it, so the next request could miss the browser's own write.

| option | why not |
| --- | --- |
| Ask a server on arrival | A trip for every request. |
| Drop the damaged part after `BADTOKEN`, and call again | It mends cookies only. A header's handler has already run. |
| A CRC-32, which every standard library has | Released clients check the XXH64 of every format. |
| A library for XXH64 | Those are compiled, and the clients have no such dependency. |

So each client keeps one file with the hash. It tells nothing of what a token holds.

## What it costs

- Node.js and Python fall back to the database only with a labelled token. One from a stock or an earlier client counts as having values until their first reply.
- An earlier client that passes a failed write leaves a labelled token's time out. That matters only if the write was its session's first call there, and the token led its clock when it made the next.

## Not done

- `WP.LOAD` still takes one key, and clients still poll for a lease.
- The fakes remain. There is no server mode that hides writes from sessions without the token.
- Node.js and Python still read the time out of a message's stamp, to pick the latest of several headers.
- The clients' own load control was not measured.
