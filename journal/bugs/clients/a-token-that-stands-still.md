# A stream that only reread a key was broken off

- About: reads that add nothing to a token
- State: open
- Commit: a00e92da
- Test: `TestReadsOfUnchangedKeysLeaveTheTokenAlone`, `TestSettledPastCoversAllThatHasSettled`, `TestRereadingAnOwnWriteLeavesTheTokenAlone`

**Found by** an independent test of the middleware, by a model.

## How it showed

A Django export read one cached rate before its header, and again for each row. Nobody wrote anything, yet 10 responses of 10 were broken off, in all three languages.

## The cause

A response [fails if its session moves on](calls-after-the-header.md) where its caller cannot learn of it. A settled version keeps no vector, so its reader took on the horizon, and that moves with the clock. So every read moved the token.

## The fix

The store knows for each key a time by which its record last changed. A read leaves the token as it is if that has reached this time, or else the horizon, in every region. Otherwise the token takes on the whole horizon as before, so it never gets a time at which a region did not serve, and one read covers all keys that are older. The clients are unchanged.

- For a write that settles promptly, the time is 250 ms after its version. That costs no memory, and disturbs no other key.
- Other changes, such as a late write, an old fill, an eviction or a purge, raise one of 2,048 times by the key's hash.
- A copy or a replay raises the time of every key.

A read still takes on the version that it shows and an expiry that it has seen. Loads and the reads that writes make take on the horizon as before. The token of a session that learns nothing gets old, like that of one that does nothing.

| option | verdict |
| --- | --- |
| Compare tokens without their present time | The horizon is in the cut, so the past itself grew. |
| Have the client compare values | A value that returns is a new write, and its reader could go back to the one between. It would also spare only rereads. |
| One time for the whole shard | Works only on an idle cluster. |
| A vector for each key | Exact, but larger than many values. |

## What is left

The token still moves, and such a stream still fails, in these cases. None gives a wrong answer.

- The key changed less than 250 ms, plus the horizon's lag, before the session last took on a horizon. A session's own fresh write is such a key.
- The session had read no settled key before its header, or had only done so in another region.
- The read is a read-through miss, the replica has just been copied, or the key shares its bucket with one that had a late change.

## Tests and cost

`TestReadsOfUnchangedKeysLeaveTheTokenAlone` shows the bug, and `TestSettledPastCoversAllThatHasSettled` checks the bound. Its first model also counted losing writes that leave a record as it was, and failed; a reader learns nothing from those. `TestRereadingAnOwnWriteLeavesTheTokenAlone` is expected to fail.

A replica keeps up to 16 KiB more, and a read of a settled key makes two more look-ups. Speed was not measured. No format changed.
