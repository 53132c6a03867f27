# A loss of power to two, with real data

- About: shards emptied with nothing lost
- State: fixed
- Commit: f1124450
- Test: `TestALongCopyHoldsUpNoInquest`, `TestASurvivorsUnconfirmedWriteIsNoSignOfALoss`, `TestSlowDisksThatLosePowerAreNoBackups`

**Found by** an independent test with disks that lose power, by a model.

**How it showed.** Two of three nodes lost power, and the third ran throughout. That must lose nothing, yet up to 58% of 60,000 old keys became misses. Earlier tests had so little data that all shards were refounded at once.

A group that cannot show that it lost nothing holds an inquest. With one region, it hides its values if the roll call takes over 6 s. And a node did not answer the roll while any of its replicas was copying, as those of quicker shards were. That alone emptied shards of an idle region whose disks had lost nothing. A replica that only copies what active peers hold has nothing to tell, and no longer keeps its node silent.

No inquest should have been held at all. There were five ways to lose the proof.

| trigger | cause | fix |
| --- | --- | --- |
| The survivor had unconfirmed writes. | It commits them as it stands aside, at the present time. That made the group seem to have served long after the survivor was last in touch. | A replica notes where it ended before that, and the founder judges by those ends. |
| A node restarts between two refoundings. | A replica took the end of the node's journal for its own, and that now had the other shards' new times. | The end is journalled with the replica, until it is active again. |
| The founder loses power again while its peers copy. | The three disks were of two epochs, which counted as lost disks. | A replica that never joined the last epoch has kept its disk. If it is whole, and no disk has a committed write of that epoch, the epoch showed nothing. |
| The survivor asks for its copy just as the founder loses power again. One timing in 130 did so. | The restarted founder served that copy. The survivor then had the new epoch, though it had never acted in it, and the shard's values were hidden. | An incarnation that the founder named, and that has neither become active nor got a write of the epoch, has not joined it. |
| A sync takes long, on a busy disk. Found by reading. | A disk that ends over a second before its replica was last heard counts as a backup. | While a sync is that late, the replica tells its peers where its disk ends. |

**Wrong guesses.** We first blamed the quicker shards' new writes, as false dependents, and stories built on that passed without the fixes. They also took every unsynced batch, which in the simulator is seconds' worth, so the disks rightly looked old. The end was first dropped with the data of a founder whose disk predated a purge, which only real processes showed. And the third rule first counted uncommitted entries, which a founder's salvage makes, and failed at a third loss of power.

## Tests

`TestALongCopyHoldsUpNoInquest`, `TestASurvivorsUnconfirmedWriteIsNoSignOfALoss` and `TestSlowDisksThatLosePowerAreNoBackups` fail in every timing without the fix. `TestARestartBetweenTwoRefoundingsHidesNothing` and `TestASecondLossOfPowerWhilePeersCopyHidesNothing` failed in about a third, before the roll call was mended. `TestASurvivorThatHasOnlyCopiedAnEpochStillVouchesForIt` fails in four timings of eight without its fix.

## Cost

The journal's `History` frame has another optional part. Released journals open unchanged.
