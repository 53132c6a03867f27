# A browser's token in cookies

- About: a browser's token, and why its cookies cannot be both few and exact
- State: current
- Commit: b69cf40b

## The problem

Each request from a browser began a new session, so 40 of 40 that came at once missed the write of the one before, even on the same server. With cookies, 0 of 40 do. Options below were judged and not built, unless they say so.

## Which cookie

A browser keeps the last cookie that it gets of a name.

| option | verdict |
| --- | --- |
| One name | A slow read that began before a write replaces the write's token. Pages do that all the time. |
| Set it only after a write | A quote that was read must not go back either. |
| A random name for each response, for 60 s | Loses nothing, but a hundred parallel reads overflow a proxy's limit on headers, and lock the user out. |
| One name for safe methods, and one of eight for the others | Built first. Two writing requests in flight together picked the same name one time in eight, and the next request missed a write. |
| One name for 60 s, and for a request that may write also a new name, for 5 s | Built second. A slow response replaced the shared cookie, the write's own ended 5 s later, and a region that was that far behind missed the write. |
| A new name for 60 s for a request that may write or asks for a page, and one name for a script's reads | Built third. Of a script's overlapping `GET`s only the last kept its token: in Chromium, 31 and 32 of 40 reads in another region missed a write made in one. |
| Cookies named by a token that is rounded up, so that equal names mean equal tokens | Bounded and never wrong, but a rounded token asks for times that a region behind a cut never sent. Every browser would be refused in a partition. |
| Exact cookies for a second or two, and a rounded one for the minute | A burst still makes a cookie for each response, and a partition still refuses the rounded one. |
| A cookie that ends once its token is everywhere | Its life is fixed as it is set, and a cut may begin after that. |
| The tokens kept in the cache, under a browser's ID | Every read becomes a write, and reading them back needs a token. |
| **The token is the name** | Chosen. No response can replace another's token, and equal tokens share a cookie. |

### No design is both bounded and exact

Let N requests leave with the same cookies, for servers that share no state, so that each response's changes to the cookies depend on that request alone. Let their tokens be t1 < t2 < ... < tN, and let the responses arrive last first.

Had response i been the highest to arrive, followed by all below it, the cookies would have to say ti. Without it they say t(i-1). So response i changes some name that no lower response touches, or the two would be the same. That gives N different names, and each keeps its change when all N arrive. Only cookies that the browser began with can be changed by removal, so at least N less that number are left.

So a bounded design must give different sets of responses the same cookies. It then says less than the highest token, which is a wrong answer, or more, which is rounding up. The same count shows how coarse that must be: B cookies tell B levels apart, so 60 cookies for a minute round by a second.

One way out is left untried, since it needs the protocol: a token that means "all that this region has shown so far", which its servers would resolve by a poll.

### Making the limit remote

We chose never to be wrong, and then to need few and small cookies.

| change | gain |
| --- | --- |
| The name is the token, and not a random one beside it | 24 bytes less for each. And a read of a settled value takes its replica's horizon for its token, which moves in steps, so most reads of a burst share a cookie. We had expected one for each. |
| Node.js and Python merge a browser's branches after each call or hop | One cookie for a request, in place of up to eight. It costs a `WP.MERGE` after parallel calls, after a hop, or with two clusters. |
| A response removes at most 20 cookies, picked at random | Its headers stay under 3 KB, where nginx takes 4. If all picked the same 20, each burst of 50 would leave 30 more than the last. |
| `Priority=Low` | Chromium drops these before the site's own. |

Headless Chromium sent bursts of `fetch`es over HTTP/1.1 to the Go middleware, before a quiet `dev` cluster with three nodes in each region. One run of each; the site had one cookie of its own, which is counted, and was never dropped.

| at once | cookies (bytes), 2 regions | 6 regions |
| --- | --- | --- |
| 100 reads | 7 (237) | 15 (765) |
| 300 reads | 19 (693) | 40 (2,115) |
| 1,000 reads | 79 (2,973) | 127 (6,813) |
| 50 writes | 45 (1,989) | 45 (2,693) |
| 130 writes | 119 (5,319) | 118 (7,146) |
| 300 writes | 155 (6,939), then refused | 161 (9,769), then refused |

The test that had failed 31 and 32 times in 40 failed in none. More nodes, slower handlers or reads of values under 60 ms old will share less, down to a cookie for each request.

The last row is the browser's own bound: over 180 cookies it drops the oldest, down to 150. That would lose tokens silently, so the middleware refuses a request that brings 140 cookies, 30 of them its own. The dropped ones were the oldest, so they would have ended by the time that the count falls. Other browsers were not run.

A Node.js proxy that has the middleware but no client cannot merge tokens, and so adds a cookie with each response. It should leave the cookies to the services behind it.

A response that a shared cache may keep gets no cookie.

## Forgery

Entry points already took a token in a header from anyone, and [servers treat its times as claims](../protocol/forged-tokens.md). So a cookie needs no signature, which would need a secret on every server. It opens no other route, and a damaged one is ignored.

For that, Node.js and Python now check a token's checksum, as Go did. It also turns the token `garbage` from a 500 into a 400. XXH64 is written out in both, since its libraries are compiled. A token takes 9 µs in Python and 4 µs in Node.js. Only the middleware checks, so `merge` costs what it did.

## Never stuck

A session that began before a loss gets `LOST` from the lost shards for good. We expected a short `Max-Age` to cure that. It does not: other shards still answer, and each answer renews the cookie.

| option | verdict |
| --- | --- |
| A fixed life from the session's start | An active user misses a write at each end. |
| Remove it after any 5xx | Drops the token in a partition, when it matters most, and misses a `LOST` that the application answers with 200. |
| A header that says so | Every transport and proxy would have to carry it. |
| **Join the word `broken` to the response's token** | Chosen. Every carrier already takes it back to the entry point, which removes the cookies. |

A caller with the old Go client takes that word for a damaged token. Its call then fails, as the callee's had. A `LOST` after a response has begun cannot remove a cookie; the next early one does, or a minute without a request.
