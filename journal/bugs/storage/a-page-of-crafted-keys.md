# Crafted keys held a node for each page of a listing

- About: a listing that held its node
- State: fixed
- Commit: c08aa57f
- Test: `TestAPageOfCraftedKeysTakesNoMoreForThoseAfterIt`, `TestTombstonesWithOneHashAreNotReadTogether`, `TestEachStepByRankIsShortAndTogetherTheyMissNoKey`

The project's own records [admitted it](../../decisions/speed/displacing-crafted-keys.md#what-is-left).

**Cause.** Replicas agree on the order of a crowded district only by a public rank, and each keeps its keys in a secret order. So every page hashed and sorted all of them.

| option | outcome |
| --- | --- |
| List in the secret order, and start the district again at another replica. | Not built. The cursor has 8 bits to name the replica's run, so a restart would now and then go unnoticed, and keys be missed. |
| Sort once for each listing. | Not built. A replica cannot tell when a listing began, so its copy might be too old. |
| **An index by rank, kept with the table.** | Chosen. Only a district that has displaced keys has one. |

**Fix.** The index has each key's rank and tag. A page follows it until it has hashed 256 KiB of keys, and so even a thousand keys with one tag only make it shorter. The index is built as the district closes, and again at a restart that keeps memory.

| keys with nearly one hash | longest page, before | after | whole listing, before | after |
| --- | --- | --- | --- | --- |
| 100,000 | 77 ms | 13 ms | 0.6 s | 0.3 s |
| 1,000,000 | 819 ms | 18 ms | 48 s | 3.6 s |

Those are one run each, of one replica in a test, on a busy machine.

**Tombstones on disk** were in the order of the public hash too. A lookup read all that shared it, and so did one step of a merge, a copy or a checkpoint. The archive is made anew at each start, so it now goes by a secret of its scratch file. The simulator's has none, and stays repeatable.

**Cost.** A crowded district takes 8 to 16 bytes of heap for each key, which the limit does not count, and a SHA-256 for each new or removed key. Other tables pay a comparison. A lookup that reaches the archive hashes its key once more.

**Tests.** `TestAPageOfCraftedKeysTakesNoMoreForThoseAfterIt` was an expected failure. `TestTombstonesWithOneHashAreNotReadTogether` failed without its fix. Also `TestEachStepByRankIsShortAndTogetherTheyMissNoKey`.
