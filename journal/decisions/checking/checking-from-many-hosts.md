# Checking the promises from many hosts

- About: checking without a common clock
- State: current
- Commit: b1732762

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

## Comparing the hosts' clocks

The check first took one number, `--skew`, for how far any two clocks differ. A guess of 100 ms on hosts that were 190 ms apart gave [a false alarm](final-check.md#a-false-alarm). Time matters in four places: whether a delete may explain a miss, whether a plain read came after a write, the 1 s of convergence, and whether a call met a fault.

| option | verdict |
| --- | --- |
| Shift each record by the middle of its quickest round trip, as NTP does | That guesses that both ways take equally long. With 60 ms one way and 5 ms back it is 27 ms out. |
| Take the smallest skew that no message contradicts | Never laxer than a true `--skew`, but wrong if the cache is ever quicker than the quickest message, and up to a one-way delay too harsh on the 1 s. |
| Order calls only by the messages between them | Assumes nothing, but orders nothing during a cut, when convergence is to be timed. |
| Put times on the tokens that are passed | They go to random recorders, stop with the load, and `--delay` holds them back. |
| **Bounds from pings** | Chosen. No ping arrives before it left, so each bounds an offset from one side. Records keep their own times, and each comparison takes the end of the range that favours the cluster. |

One bound for a whole run would not survive drift, and slewing moves Linux's monotonic clock too. So a moment gets the quickest of the 10 pings before it and of the 10 after, and the looser of those two. That holds at any rate of change, if the offset moves one way between them. A thousandth of the distance to the nearer ping is added, for an offset that wanders off and back.

**`--skew` stays, but can only narrow.** Pings cannot place a clock closer than the one-way delay. For hosts that are 60 ms apart and keep time to 1 ms, a true `--skew` is stricter than anything that messages prove, so removing it would have lost that. A value that a ping contradicts is refused.

Faults are timed by the wall clock of recorder 0's host. That recorder notes each step of it against its monotonic clock. A time that was shown twice counts for both. At first that included times outside the run, so a clock set back by 30 minutes stretched a fault over everything before it and hid a planted refusal.

The recorders had the same flaw as the check. Each read its keys back 4 s after its own end, when one whose clock was 5 s behind was still writing, and a healthy cluster failed. Each now waits for the slowest clock that its pings show.

Every planted violation and near case is told under 10 settings of clocks and network, from one clock to 20 minutes apart. On one saturated core, with 9 nodes and 3 recorders that shared a clock, the pings put the offsets at 3 and -24 µs, ± 0.25 ms in the median and ± 12 ms at worst. Every count was the same as with `--skew 0s`.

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
