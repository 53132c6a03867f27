# A burst of atomic writes

- About: taking turns on a key
- State: fixed
- Commit: 166cffee
- Test: `TestCallsThatWaitInVainDelayNoOthers`, `TestABurstOfAtomicWritesToOneKeyGetsThrough`, `TestReplicasThatWorkThroughABurstAreWaitedFor`

Found by an independent test of atomic writes, by a model, and traced by another.

## How it showed

100 connections each sent 30 atomic writes of the same four keys to a healthy region. In half of the bursts all 3,000 were refused, and retries with the same IDs often failed for 5 s and more. With keys of their own, 5 to 39% were refused.

## The cause

- A replica copied all of a key's marks to count them, for each new one.
- A replica says nothing while it works through a batch. The entry server took that for a pause, hedged each mark to all three, ended the writes at 100 ms, and opened its breaker.
- All 3,000 marked the keys at once. A key takes 768 marks, and only a write that commits clears them.

## The fix

Marks are counted in place. That alone changed little: 2 bursts of 8 were still refused whole.

A node counts the writes that each replica has yet to answer, and allows 100 µs for each beyond 32, up to 250 ms from the last answer. A write is not hedged before those ahead of it have had that time. It is not refused, nor its group called out, before the whole group's backlog has. At first only the writes ahead counted for that too, and the first few of a burst were refused: a replica answers none of a batch until it has taken all.

Waiting like that for a group that was really out let 16,000 calls pile up, and `TestCallsThatWaitInVainDelayNoOthers` failed. So a group with two links down gets no such time, and the breaker waits only while under 3,072 calls do.

A node has at most 64 atomic writes of one key under way. The others are held, for up to 3 s while those ahead of them succeed.

On six nodes that shared three cores, none of 24,000 was then refused, and a burst took about 0.3 s.

## Tests

`TestABurstOfAtomicWritesToOneKeyGetsThrough` and `TestReplicasThatWorkThroughABurstAreWaitedFor` in the simulator.

## Cost

A write that is sent in a burst to a replica that has really paused is hedged later, by the time allowed for those ahead of it. Reads are hedged as before.

## Plain ones

Of 900 connections that each sent one `MSET` of the same four keys, 186 to 756 were acknowledged in five runs, on three shared cores. An independent test by a model found it.

A plain write first asks for the version that it must beat. For each key the replica listed and sorted all its marks twice, and sent them to an entry server that ignored them. It now finds the highest without a list, and sends none. Five runs then had 883 to 900 acknowledged. The rest are [refused after a stall](a-plain-write-in-a-short-stall.md), since others wrote their keys meanwhile. `TestTheHighestMarkIsFoundWithoutListingThemAll` holds the replica to that.

**A wrong guess.** We blamed the want of turns, and built them for plain writes, after the version is fixed. Alone they changed nothing, and beside this fix they added nothing.
