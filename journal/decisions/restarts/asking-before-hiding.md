# Asking before hiding

- About: asking what depends on a loss before hiding values
- State: replaced in part by [waiting-for-witnesses](waiting-for-witnesses.md)
- Commit: aede71c4
- Test: `TestAClaimedTimeInAnOutageHarmsNoReader`, `TestAReplicaThatRejoinedStillSparesItsTimes`

## The problem

A group that is refounded [hides its shard's older values](after-a-loss.md#a-destroyed-group), in every region. We had excused one case, a loss of power on which no write depends. But in an idle cluster of two regions, emptying two disks of one region still took the other region's values, and no log said so. The third disk and the whole other region held every one of them. A restore that another region's write depended on did the same.

The opposite fault stood beside it. Two restores were taken for harmless, and showed a hold beside the fare that its writer had replaced: snapshots of two volumes while the third replica was out, and a region that was restored before any other had got its missing writes.

## The mechanism

Every refounding now holds the same inquest (`replica/inquest.go`), which replaced one question for restores and another for a loss of power. The founder gathers what is left, names the times that it may lack, and calls the roll.

| finding | with other regions | with the operator's word, or in a cluster of one region |
| --- | --- | --- |
| No write depends on those times. | It serves, and hides nothing. | The same. |
| One may. | It waits, logs a warning, and `recover` counts the keys at stake in each region. | It hides. |
| A node cannot be asked. | It waits. | It hides, once a call of the roll has had no answer for 6 s. |

A restored group still hides only once a dependent is known. The roll takes about 3 s in the simulator. It leaves out nodes that hold no replica, or the dead nodes that `recover` has just replaced would cost the shard its values.

The inquest is skipped where one replica kept its power and was in touch until the other two disks end. That is the common loss of power to two machines, and takes nothing.

## What times cannot tell

A token has times and no shards. So "may depend" is all that the roll can say, and a region of over three nodes that goes on writing while one group is out always says it.

**Two machines lose power after the third has been out for 250 ms.** Their disks are the same as two snapshots, and so are the other shards' writes. We had to choose between a replaced value after such a restore and an operator after such a loss of power, and chose the operator. In a cluster of one region the shard is emptied.

We first judged "in touch" by the third replica's watermark. But one that wakes from a pause reads old reports, and its watermark rises to the disks' end. In 8 of 60 timings of a story, it then passed for a witness, and a replaced value was shown. Only a watermark from after the pause now counts.

## Journals that end in a burst of writes

A fault test cut a group's power 2 ms after its last write, with every byte in its journals, and the group waited for the operator. We took that for a regression, but the test failed at the commit that added it too. It passes only where a watermark leaves in those milliseconds. Each of the last writes depended on the one before, at a time that no journalled watermark covered, so each counted as a dependent of a lost write.

| option | verdict |
| --- | --- |
| Journal watermarks more often | A watermark needs a peer's report, so it trails the last write however often it is written. |
| Leave out dependents that the group's own journals hold | Other regions hold them too, and report one time for all shards. |
| Close time on every shard of a node with each entry | Two journals would be enough, but entries in flight would be stamped late under any load. |
| Note the clock in each batch | It changes the stored format, and fails when clocks differ by a round trip. |
| **Stamp each write above all that the node's journal depends on** | Chosen. It costs one comparison, and a stamp is nearly always there anyway. |

A journal that is cut off anywhere then holds every write that its node coordinated, up to the latest dependency in it. Three such journals hold all of the group's writes up to the earliest of those times (`replica/journalend.go`). The test went from 0 of 10 runs to 4 of 4. A real loss of power under load still ends the journals at different points, and still waits.

## A restore that no replica can show

A group with whole disks resumes, and is not refounded. It now keeps other regions' writes out, and its watermark in, while one of them depends on a time at which no group of the region is known to have served. Once every node has spoken, that counts as a fork (`replica/dependents.go`).

The difficulty is whom to ask. A [forged token](../protocol/forged-tokens.md) can claim a time in any outage, and its write is the same as one from a lost history.

| option | verdict |
| --- | --- |
| Ask after every start from disks | Built first. One forged write made a plain restart wait for the operator, and `TestAClaimedTimeInAnOutageHarmsNoReader` failed. |
| Ask if the volume was mounted anew | The same after a loss of power with `--sync=always`, which promises to lose nothing. Not built. |
| Drop the dependent write, as for a retired region | Every replica must agree before any shows the write, which takes a second kind of seal. Not built. |
| Ask if the files are [known to be copies](copied-journals.md) | Kept. Only an operator makes those. By itself it passed snapshots of whole volumes. |
| **Also ask if another region heard the group go on after its disks** | Chosen. A forger cannot make that proof. And nodes take no write whose past lies beyond a cut, so no dependent of a longer history exists without it. |

We had rejected that refusal, since a session can then not write after crossing a cut. But it could not read there either.

We first kept the refusal and asked after every start, with an allowance for the writes that are taken as a cut begins. That left the question nothing to find, since no other writes are taken.

**A wrong guess:** that it was enough to hold other regions' writes back once the group had resumed. Streams outlive a partition, and had delivered the write while the replica still waited.

**Another:** that `recover` could give new grants as it always had. A restored council has an old term, so its decisions give way to the lost history's when the cut heals. The replicas had then seen grants that the map lacked, and never refounded, in about half of the runs on real processes. A group that has gathered now gets the word alone.

## Which restores can be seen

We had written that whole volumes go unnoticed if no other region heard them go on. To learn whether anybody knew better in those cases, we played 1,260 restores in the simulator. They varied the layout, the disks, the link to another region, who held the evidence, and the time from the snapshot to a write that no other replica got. The table gives the longest such time after which the replaced value was shown, of 0, 50, 150, 300, 500, 800 and 1,500 ms.

| disks | evidence | before | now |
| --- | --- | --- | --- |
| snapshots, with the default `sync` | any | never | never |
| rolled back in place, so that they prove whole | the writer's token | 300 ms | never; 0 ms if other groups ran on |
| the same | a dependent write in the region | 150 ms | 0 ms |
| those, or snapshots with `--sync=always` | a dependent write in another region, across a cut | 50 ms | never |
| the same | that, over a link that lags | **any** | never |
| snapshots with `--sync=always` | the token, or a dependent write in the region | 300 ms | 300 ms |

There were three faults.

- **A link that lags is never silent**, so writes were taken whose past nobody there had heard of. They now [wait for it](../speed/waiting-for-arrival.md).
- **The proof stayed with one group.** If only another shard's stream had got through, that group knew that its disks were old, and the one that had lost the write did not. Pings now spread the suspicion through the region. A group that then lacks a dependent's time answers nothing until the roll has settled it. Asking after every start would have been simpler, but a forged token could then make a restart wait for the operator.
- **A journal that has lost nothing got the same 650 ms of doubt** as one that a loss of power may have cut short. It now gets none if all three are such, and a node that remembers it any later is believed.

**What stays** is what a crash at the moment of the snapshots leaves too, in every node and token.

| restore | the crash that looks the same |
| --- | --- |
| Disks with `--sync=always`, and a write under their ceiling, which leads by up to 400 ms | A loss of power. Sessions hold [times that no disk has](copied-journals.md#what-stays). The token also has 11 bits of the key's hash, as it would after a write of a colliding key on another shard. |
| One group's disks, and a write that came before any ping or stream had left | A kill. The time is one that other groups served at. |
| Two disks, and a write just after the third replica lost touch | A loss of power to those two. |

A node that knows better may also answer late. Another region that has meanwhile been given the group's watermark shows the dependent write beside the old value, until the operator accepts the loss.

## A fork that is found late

A restore of one zone of twelve nodes emptied a shard in 2 of 9 runs on busy cores. The shard had taken no write since the backup, so its third replica rejoined. Only then did another node tell that the restored one had gone on. There were two causes, and `TestAReplicaThatRejoinedStillSparesItsTimes` fails with either.

- The founder asked how far the third had come, and got a time of the new history. So nothing was spared. An answer now also says where the disk had ended.
- The third brought along the open audit of an earlier restart, which then dated the loss. A replica now keeps the restart at which it resumed itself.

We guessed that the first was all, and curing it alone changed no timing's outcome. With the second alone, 48 of 300 timings failed, and with both none. Finding no fork once the third has passed its audit would be simpler, but would pass two old disks.

On the same cores the two calls of the roll took up to 4.1 s, of the 6 s that both had together. Each now has 6 s.
