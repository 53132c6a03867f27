# Unanswered writes that had no version to pass

- About: an unanswered first call, or a write behind a sync, that beat a later write
- State: fixed
- Commit: 76c9ab4e

**Found by** independent models testing the clients. Both are what [the first fix](../writes/a-write-after-an-unanswered-one.md) left: a write with no answer beat its session's later write in another service.

## A session's first call

**Cause.** The session had no token whose time could move, and a token that the client made up would have had the wrong era, and so a needless `LOST`.

| option | verdict |
| --- | --- |
| Begin each such session with `WP.MERGE new` | A round trip for every first write, and overload could not turn the session away. |
| Keep a new session's token in the client, and take its era | That is out of date just after a loss, which is when writes go unanswered. |
| **An era that means "none yet"** | Chosen. The token has only a time. A merge gives it the other token's era, and a node gives it the present one. |

The client takes the cluster from its region's mark. A Python client now reads that before its first write, which costs one round trip in its life. A Go client of 2ca5181a that merges such a token with another gets mixed eras, which matters only after a loss of data.

## A Node.js write that waits for a sync

**Cause.** Its version lies above the token that the sync will bring, so nothing could be passed when the session's token left first.

| option | verdict |
| --- | --- |
| Hold the response until the write has left | It takes the whole timeout in a cut, which is what the caller had stopped waiting for. `export` cannot wait at all. |
| Fail the write | It breaks a program that exports the token and then awaits the write. |
| **Stamp the write as the token leaves, as a message is stamped** | Chosen. That fixes its version, and the token passes it. |

Such a write gets `STALE` if its sync shows a later write of its key. We looked for a way to call that a success, but a write from before the call can have a later version, by a fast clock. It gets `BADID` if its TTL ends before it leaves. Any other write now leaves within the call, so the caller's next statement finds it under way. At first it still waited for a merge of its session's branches. An independent model showed that later writes passed it there, and that stamping it gave awaited writes a needless `STALE`. So a write now carries up to 512 tokens unmerged.

## Three more ways in Node.js

A later independent model read "abandoned" for nine keys in ten, in each of these.

| when | cause | fix |
| --- | --- | --- |
| The response was a stream, with no fault. | Only a header passed the writes under way. | Each later part does too. It waits for a write that awaits a sync, since stamping that at every part would give awaited writes a needless `STALE`. |
| The callee's nodes had stalled. | No copy could leave, so the write had no ID to pass. After `BADID` it also took a newer one. | Passing a write fixes its first ID, and it lapses if its TTL ends meanwhile. |
| The write was a decision, and the callee's region was cut off. | The client sent it again for 5 s, and a decision takes its place when it is decided. | It is not sent again once its response has ended. |

**Cost.** In a passing fault, a decision that its handler did not await before responding may now fail where a retry had cured it. A copy that has left, or one that still awaits a sync, can be decided late as before. A stream's next part must be pinned behind a write that is under way, so one that cannot reach the cache is aborted.

At first a write that was passed never took a new ID. An independent model showed that awaited writes then ended in `BADID` after a leap of the clocks. So it takes one again if no copy can land, and after such a leap could beat its caller's next write. [A later fix](a-passed-write-and-a-leap.md) narrowed that.

A write also waited for every earlier one that awaited a sync, so a cut in one cluster held up the writes to another for 5 s. It now waits only for those of its own cluster, as `marks.test.ts` shows.

**Tests.** The conformance story "a write beats the session's first call, which had no answer", `test_write_beats_an_unanswered_first_call_through_a_slower_clock`, and the last cases of `order.test.ts`.
