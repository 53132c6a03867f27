# Converting old journals once, in place

- About: one frozen reader of old formats, and a conversion that needs no second copy and keeps the journal's proofs
- State: current
- Test: `TestAConversionThatStopsAnywhereKeepsTheBatchesAndTheVerdict`, `TestAConversionNeedsNoRoomForASecondJournalAndOutlastsAFullDisk`, `TestALongJournalIsConvertedInLittleMemory`, `TestEveryFieldIsReadAsTheReleaseReadIt`, `TestReleasedDirectoriesOpenWhole`

## The problem

Each of six releases appended to its predecessor's journal, and the live codec read them all. So every entry on every link was searched for the first release's fills, every replayed frame passed three mends, and new fields hid in spare bits. The encoding of an entry could not change at all, and the work on writes needed it to.

## Options

| option | extra disk | outcome |
| --- | --- | --- |
| Keep reading old frames in the replay. | none | The old formats stay until every node has compacted, which no release can assume. |
| Replay the old journal, and write a checkpoint. | the data | Not built. It ties the upgrade to the checkpoint's format, which was changing too, and a checkpoint needs a started node. |
| Write a second journal beside the first, and swap them. | the whole journal | Built in 988474c2, and taken out. The manual asks for a disk of three times the memory limit, and a full node's journal is up to 2.3 times that. A full cache could not have upgraded. |
| Convert forwards, and punch holes behind. | one piece | Not built. It reads once, but finds a bad frame or a small disk only after the point of no return, and not every file system punches holes. |
| **Plan, and then convert the pieces backwards, cutting each off.** | one piece, and the growth | Chosen. It costs a second pass. In return it knows its need for disk, and the final chain, before it changes anything. |

The package is `runtime/upgrade`, and not under `storage`, because it writes through `wire`. The files' envelope, frames and chain are the same in every release, so `wal` still reads those, and does the swap.

## Keeping the proofs

A journal's verdict lies in two files. The manifest says whether it is whole. The witness says whether it is a copy, or may be a snapshot. Both name the chain at its end, which a conversion changes, and they cannot be written together. With the new manifest first, a crash would turn a copy into an original. With the new witness first, a whole journal would seem to have lost its end.

So the witness is not touched. The manifest's unused word now holds the former chain, and the next `Open` translates. One sector's write is the whole change.

The test gives 14 pasts to a journal of the old format, and to a twin of the new. It stops the conversion at every step, with and without a loss of power, and requires the twin's batches and verdict. Its loss of power is a model: it takes the witness and the unnamed piece, and does not check the order of syncs. Of nine deliberate flaws it caught seven. One of the others changed nothing. The last removed a check that proved needless, and that was taken out.

Writing it showed a gap in `Open`: the new witness that records a copy was not synced, so a loss of power just then could erase the only sign of it. It is synced now.

## Figures

One pass over frames of six sets, with six regions, on one core of a busy machine. Three turns each:

| value | first version | with entries and buffers reused | the journal grows by |
| --- | --- | --- | --- |
| 8 B | 44 to 52 MB/s | 163 to 175 MB/s | 79% |
| 100 B | 79 to 90 | 386 to 418 | 34% |
| 1 KB | 353 to 417 | 2,360 to 2,500 | 5% |

Only entries grow. A checkpoint's records do not.

Three killed nodes of a58caa59 shared three cores, with 500,000 values of 1 KB. Two converted 1.09 GB each in 5.4 s, and replayed it in 5.5 and 5.8 s. The third was killed 17 times while it converted. All three were whole and current, and every value was right. That was one run.

A conversion uses one core, and a replay several. So with small values it can take several times as long as the replay. Pieces could be converted side by side, but the plan could not.

The frozen reader was compared with a58caa59's own on 5,600 random frames of every kind, and gave the same fields. The test keeps a few of each kind.

## What stays in the live code

These are facts about the data that no single journal can settle.

| what | why |
| --- | --- |
| The touches of 6069996, in `mvcc/released.go` | A touch and its value may first meet at another replica, after the upgrade. Today's nearest record, a change of TTL that found nothing, would also delete a later write with an old ID. |
| `replica/firstrelease.go` | Three replicas decide together whether the first release lost writes, and the operator may answer at a later start. |
| `wire.Unsealed` | A retired region's entries had settled under a horizon that must be taken back. Only the store knows which those are. |
| `MarkReleasedHint` | Only the conversion calls it, but it needs a decoded history. |
| Old items of a history, a proposal's short form, short witnesses, the first format of the cached map | Each is a few lines, off the usual path. |

Kept memory needs no conversion. Its layout's number rose, so a58caa59 keeps none for this release.

## Choosing homes

`CheckHomes` reads an unconverted journal, and suggests prefixes for [homes](../../../docs/operate/homes.md). A node of a58caa59 gives its successor's `--check` two seconds, so that check cannot read a long journal. It must then refuse, since a pass would stop the whole cluster for nothing. Each node knows only its own shards.

## An export of an upgraded cluster

Releases up to 6069996 did not record whether they had evicted, so their clusters count as having done so, and an export needed every node. The conversion cannot clear that flag: a58caa59 stored it as it stores a true one, and changes of TTL rely on it. So the export now needs every node only while one has `evict`. Otherwise it reads all that answer, and warns of the rest. A cluster that has turned `evict` off pays for that: with a node down, its export lacks the keys that both other replicas had evicted, where it used to fail.
