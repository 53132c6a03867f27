# Displacing crafted keys

- About: a secret hash for keys that were made to collide
- State: current
- Commit: 483f1a7b
- Test: `TestCraftedKeysShutOutNoOther`, `TestALookupReadsNoOtherKeyWithItsHash`, `TestUnsettledCraftedKeysShutOutNoOther`

## The problem

The hash of keys is XXH64, which can be run backwards. A replica [refused new keys](crowds-and-crafted-input.md#keys-with-alike-hashes-panicked-every-replica) once 8,192 had hashes like theirs, so whoever chose keys could shut out any other under the same prefix, for good.

No better quota can cure that. A crafted key can have its victim's whole hash, so a place that has a bound and can be aimed at can be filled.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| One secret for the cluster | Released tokens hold bits of the public hash, so every read would need two hashes. Old clusters would have to agree on the secret before they replay. |
| No bound, and keys of one hash kept in order | Lookups are quick, but each insertion moves the whole crowd, and one step of a copy has to carry it. |
| A second public hash that cannot be run backwards | Aiming at a segment takes a few thousand tries for each key. |
| A second table for each crowd | An arena has 65,536 owners, and each sweep, copy and restart would have to know of it. |
| **A second, secret hash, in the same table** | Chosen. |

## The rule

A segment of the table splits at 1,024 keys, until it covers a millionth of the hashes. Chance takes half a billion keys in one shard to get there. Such a segment is now closed, and its new keys go to SHA-256 of a secret and the key (`table/crowd.go`). Other tables pay one comparison for each lookup. The quotas by prefix are gone.

Each table draws its own secret, so nothing is agreed, sent or written to a journal.

| who goes by a key's place | what it does now |
| --- | --- |
| A copy or a checkpoint | Nothing new: its cursor was already tied to one run of one replica. |
| A restart that keeps memory | It keeps the secret too. |
| A reader in another process | It leaves closed segments to the replica. |
| Expiry and purging | They note the place where the key lies. |
| `SCAN` | See below. |

A listing's steps may go to any replica, and replicas differ in which keys they displaced, and where to. So the second hash keeps the top 8 bits of the first, and all agree on the keys of each such district. A replica that has displaced any lists that district by plain SHA-256, with the place in nine spare bits of the cursor and 20 of the old ones (`table/ranks.go`). Any other replica can go on from there. If a listing entered the district at a replica that had displaced nothing, it gives some keys twice, as Redis may. Old cursors mean what they did.

## What went wrong

- The model test crashed. A cleared table is freed in the order of its hashes, while its records can still move, and a displaced one looked for its slot in a segment that had been freed.
- `export` orders its listings by their cursors, which can now fall. It goes by `ScanProgress`.
- Lookups first tried a key's own hash, where a thousand others may lie. They now try the second first.

## Figures

Three nodes and a Python client shared two cores of a busy machine, with one run of each. The client set 100,000 ordinary keys of one shard, 100,000 with one whole hash, and then their victim, which was stored and read.

| | own hash first | second hash first |
| --- | --- | --- |
| ordinary keys | 21.7 s | 3.2 s |
| crafted keys | 19.7 s | 6.6 s |
| one of the crowd's pages of `SCAN`, with the start of `redis-cli` | 344 to 658 ms | 56 to 132 ms |

The ordinary keys show that the machine was slower in the first run, so the change's own gain is not known. An export after the first run had 200,001 rows. The simulator crafts no keys, and the digest of 150 of its schedules is unchanged.

## Tests

`TestCraftedKeysShutOutNoOther` runs on real processes, with a restart and a wipe. Tests in `table`, `mvcc` and `replica` each failed with one rule taken out: that of freed segments, of expiry, of other processes' reads, and of listing by rank.

## What is left

- Other regions' entries that wait on disk still go by the public hash, so looking up a crafted key there reads all that share it. `TestALookupReadsNoOtherKeyWithItsHash` is expected to fail: among 20,000, one lookup read 10 MB. No fix was built.

[Listings and tombstones](../../bugs/storage/a-page-of-crafted-keys.md) were mended later.

## Unsettled keys

Unsettled writes with one whole hash shared a chain, which each lookup of them walked. So from 8,192 of them on, a new key with that hash got `BUSY` until they settled, and so did one other key in 65,536.

A chain now has one key's entries. A key that finds another's at its hash gets a chain in a second table, by a secret hash. That table exists only while some such key is unsettled, so other stores pay a comparison for each lookup, and one of keys for each write to a key that has entries. The counters and the refusal are gone. While the second table exists, reads of that shard raise tokens to the horizon, as those of any unsettled key do.

`TestUnsettledCraftedKeysShutOutNoOther` was an expected failure, and now demands short lookups. `TestKeysWithOneHashKeepTheirVersionsAsTheySettle` fails if a key's entries are split between the tables.
