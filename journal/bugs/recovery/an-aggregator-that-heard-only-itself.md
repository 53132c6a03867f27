# An aggregator that was cut off passed sound groups

- About: the cut passed sound groups, which a retirement then emptied
- State: fixed
- Commit: 6df116be
- Test: `TestAnAggregatorThatWasCutOffPassesNoSoundGroup`, `TestAnAggregatorThatIsCutFromOneGroupLosesNoneOfItsValues`, `TestAnAggregatorThatIsCutFromTheOtherTwoLosesNoValue`

A story for [another bug](a-gap-that-newcomers-copied.md) found this. One node was cut off for a few seconds, while another region's writes reached only some shards. When that region was retired as gone, the other shards hid all their values. It was not shown on real processes.

## Cause

The cut leaves out a group that has been silent for a second. That is counted only while reports come, so that an aggregator which is cut off blames nobody. But its own node's reports counted too. When it was back, the first group that it heard of set the cut alone, and every node takes the highest cut. A retired region's history ends no earlier than the cut, so a shard that held less recorded a loss.

## Fix

A node that has heard from no other zone for 250 ms does not report to its own aggregator.

`TestAnAggregatorThatWasCutOffPassesNoSoundGroup` failed in 2 of 6 timings without that, even with the next fix.

Never counting the node's own reports would be simpler. But with the other two aggregators down, those may be all that it gets, and the cut would wait for their group.

## One that was cut from a single group

An aggregator that heard the rest of its region passed that group after a second, with the same loss. Aggregators now tell each other whether they have heard of every group in the last 400 ms. On that word, one counts its silent groups as heard half a second ago, and so leaves the cut to the other. A group that is down is passed as soon as before.

`TestAnAggregatorThatIsCutFromOneGroupLosesNoneOfItsValues` failed in 10 of 10 timings without that.

## Cost

A flag in the peer protocol. An independent test, by a model, found another cost: a group that is cut from a far region and from two aggregators holds back that region's writes on all shards, until the cut heals.

## One that was cut from the other two

That fix did not reach an aggregator that is cut from the other two, and still hears other groups: it passed its own. Nor did it reach one that is cut from a group while another group is down, since the word was for all groups at once. Waiting for the other two would stall the cut whenever they are really down.

So the word now has a bit for each group, and goes to every node that listens for the cut. A node passes it on once, in its next report. An aggregator vouches only for what it has heard itself, so a group that is down is passed as soon as before.

`TestAnAggregatorThatIsCutFromTheOtherTwoLosesNoValue` fails if nodes pass nothing on, and `TestAnAggregatorThatIsCutFromOneGroupWhileAnotherIsDownLosesNoneOfItsValues` if the word is for all groups. They replace two stories in which the shard had to await the operator. It costs up to 10 bytes in each report and each cut.

**What stays.** Beyond 64 shards, groups share bits, so one that is down hides the word for a few others. And a group that no aggregator hears is passed, since it cannot be told from one that is down.
