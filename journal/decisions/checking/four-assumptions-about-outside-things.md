# Four assumptions about outside things

- About: what running btrfs, redis-py 8.2 and django-redis showed about code that was written from their documents
- State: current
- Test: `TestARealVolumeThatFillsLeavesTheJournalWhole`

A model read both sides of each outside thing that the code relies on, and doubted four. Each was then run.

## A full disk needs no room to stop cleanly

**True on ext4, and false on btrfs.** The journal overwrites three small files in place, two of them through memory maps. Only mock files had tested that.

We filled a real volume of 128 MiB, appended until the journal failed, closed it, made room and opened it as after a reboot.

| volume | what failed | the next start |
| --- | --- | --- |
| ext4 | a write to the segment | whole, with every batch, in 60 runs of 60 |
| btrfs, on Linux 7.3 | the first write to the mapped tail | every batch, but no proof that it is whole |
| btrfs, with `FS_NOCOW_FL` on the three files | the first write to the mapped witness | not tried |

We had guessed that the flag would be enough. It was taken out again, since it only moved the failure. Why the witness still needs room was not traced; btrfs keeps a file that small among its metadata, which it always copies. The failure is safe: the node claims nothing that it cannot prove. The manual names the limit.

## Huge pages are granted

Not before Linux 6.1, unless the machine enables them for shared memory. Status now says when the kernel refuses them.

## redis-py sends a whole pipeline again

Version 8.2 no longer does. We ran the tests of stock clients, of a node that is cut off and of drains with the source of 8.2.1.

- Pipelines leave a node and count once, so the three steps of `server/dismissal.go` do it no harm. They stay, since 7.4 needs them, and is the newest that CI can install.
- A client with no name counts once too, which is an expected failure with 7.4.
- An idle client still fails once every node that it knew is gone.
- A cluster pipeline's `delete` returns nothing to chain on, so our script now makes that call by itself.

A first attempt seemed to pass two of those tests, but they had run Debian's redis-py 4.3.

## django-redis indents its script by twenty spaces

It does in 6.0.0. But the test sent a copy of that script, so it would not have noticed a change. It now calls the library, for both of its scripts, and CI installs the newest one.
