# Checking the promises from many hosts

## The problem

The fault suite's clients live in one process, and its checker orders their calls by one clock. So no promise had been checked on separate machines, and the second checker of [the earlier check](final-check.md) had been thrown away. No test cut the power.

## The choices

| question | options | chosen, and why |
| --- | --- | --- |
| the checker | reuse `test/faults/history`; write another | Another, `test/witness`. The first sorts calls by time, and hosts' clocks differ by more than a call takes. It also keeps a bit for every write in every past: 200,000 calls with 60,000 writes would need most of a gigabyte, and that grows with the square. |
| a session's past | a set of writes; a count for each session; a count for each chain | Chains. An unacknowledged write is not in its own session's past, so a session is not one chain. A write continues one of its session's chains if it depends on that chain's end. Checking 87,000 calls took 2.2 s. |
| passing tokens | through the cache; by calling far nodes; between recorders | Between recorders, by UDP. A token that comes through the cache has waited for replication, and tests nothing. A call to a far node cannot be held to 100 ms. |
| a recorder that dies | write ahead of every call; refuse its record | Refuse. Its last writes would look invented, and nobody would read its keys back. Recorders run on hosts without nodes. |
| convergence under load | stop the load at each healing; keys that go quiet by themselves | Every second, all regions write one new key, and new sessions watch the last 40. Recorders then need not know when faults come. A cut of over 40 s leaves its first keys to the final reading. |
| a loss of power on one machine | kill; truncate files; shut the file system down | ext4's shutdown without a flush, on a loop device. `/dev/shm` must be emptied too, or the journal knows what it lost, which it cannot after a reboot. |

## Does it catch anything?

- Its tests plant a violation of each kind in written records, beside near cases that must pass.
- With tokens dropped on a real cluster, 878 of 3,354 values were wrong.
- Checked without its file of faults, a real run broke the 100 ms, the rule on refusals and the 1 s, and nothing else.
- With the power test's `--sync=always` taken away, that test failed 4 times in 4, with 44 to 87 wrong answers. So the disks do drop writes.

## What it found

Four runs of `one-machine.sh`, with 3 to 6 regions, and one of a fleet of 15 loopback hosts made 955,000 calls through 53 faults, on shared cores, and broke no promise. The slowest read on an unharmed node took 98 ms, and keys differed for at most 343 ms after healing. These were trials of the tool, on commits around 13312e1.

After every node lost power with the default `sync`, the benchmark reported stale reads, which looked like old sessions not being told. They were: all but one of 2,384 reads by such sessions got `LOST`, and none was wrong. But all of their 2,384 writes were taken. A session that only writes is never told, and new sessions see its writes without their lost dependencies. That is beyond the promise, and the manual now says it.

## What it does not check

TTLs, `WP.VIEW`, `WP.UNORDERED`, a fill that races a write in another region, and visibility between connected regions during a cut. A miss of a key with several deletes adds nothing to the reader's past, since it does not say which it saw.
