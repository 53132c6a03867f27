# Serving while images load

- About: a node starts before its images are loaded, and each shard rejoins its group as soon as its own is
- State: current
- Test: `TestImagesLetEachShardServeOnceItIsLoaded`, `TestImagesSurviveAFaultWhileTheyAreLoaded`, `TestImagesThatProveDamagedResumeNoGroup`, `TestImagesInSchedulesThatStrikeThem`

## The problem

A start replayed its journal, loaded every [image](../storage/images.md), and only then spoke to anyone. For 96 GB on a disk of 1 GB/s that is over two minutes in which:

- all of the node's groups stay on two copies, though the first shard could have been whole after a quarter of the images;
- no changes are copied, so that comes on top;
- the node does not answer the control plane, which rebuilds its replicas elsewhere after three minutes.

## The design

The node **starts** once the journal is replayed. A replica whose arena has images left is **loading**: it takes no message and sends none, so to its peers it is still down. That is how every replica already behaves until its node's clock is agreed.

- **`Start` is not put off.** It journals what a loss of power has cost all replicas, in one batch. Were it put off for some, a second crash would find a journal that looks whole.
- **A loading replica still notes where it stopped.** The journal's own end tells that only until other replicas of the node go on.
- **Damage is found after `Start`.** The replica then stands up a second time, as one whose journal is not whole. Nobody has heard of the first.
- **Clients stay away until all are loaded,** as before. The node would only forward their calls, on busy processors. Its peers use the shards that serve.
- **Checkpoints and planned restarts wait.** Either would take a part of the table for the whole.
- **Entries that `Start` recovers may cross a result in an image,** and the journal has no note of that. If there are any, loading notes crossings as a copy does.

Each arena has a goroutine. It reads, checks and decodes with no lock. It fills the table with a **share** of the lock, as local reads do, and leaves that within 32 records once anything wants to own it. So loaders run side by side, and a call waits microseconds for them. Memory is granted in rounds of 16 MiB while it is ample. After that, blocks go in under the whole lock, and spill or evict as a copy's do.

Loaders go in order. One more may run while those that do are busy for three quarters of the time, so a slow disk gives the first shard all of itself. One thread is left for calls. While calls take over 2 ms at each stage, here or at a neighbour, only one loader runs.

## Figures

A crash of 3.5 GB took 7.1, 6.6 and 9.3 s, against 12.7, 8.8 and 8.6, with other changes too. With 60 million keys, the first of four shards served after 20 s of 57. [The measurements](../../measurements/sixty-million-keys.md) have the rest, and a p99 that misses its aim. Eight deliberate flaws of loading and damage were tried, and the simulator caught each.

## Options

| option | verdict |
| --- | --- |
| Keep loading replicas out of the node | The roll, the witnesses and the clock's ceiling need what all of them know. |
| No lock at all, with each arena lent to its loader | Measuring memory, reclaiming, compacting and status all read every arena, and each would need to know of the loan. |
| Under the whole lock, a block at a time | It is one thread, and calls wait for a block. It remains for a node that is nearly full. |
| Drop the images if most of their values are out of date | Not built. It would destroy a third copy to save less than a rebuild's time, and the copy of changes now overlaps the loading. |
