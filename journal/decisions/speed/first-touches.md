# First touches

- About: stalls on new memory, and a crowd on a new process
- State: open
- Commit: 62f28a5c
- Test: `TestBlockedDisk`, `TestThousandsConnectToANewProcess`

Some virtual machines hand their free huge pages back to the host. The next touch of one then takes 3 to 6 ms on a calm host, against 0.1 for clearing it, and [up to 25](../repair/slack-after-healing.md#slow-local-reads) on a busy one.

## A live node that stood still

`TestBlockedDisk` [had failed 5 of 8 runs](../repair/reads-during-a-repair.md#the-blocked-disk) beside four busy threads, when a node with a sound disk stood still for 150 to 300 ms. The first guess was the journal: a fault on its mapped tail, or a write to its segment, each of which keeps the node's only thread.

So `perf record` followed the whole test, with the stack and the length of every sleep, and samples of the time on a processor.

The commit where it had failed and today's ran side by side, each on four cores with four busy threads, and for most of the time with other tests too.

| | failed | what the failures showed |
| --- | --- | --- |
| eaa3dfc | 6 of 12 | Five were read. In each, nodes spent 22 to 73 ms of processor clearing new huge pages for one growing buffer of messages, under their lock. None slept for 40 ms in a sound journal. |
| today | 0 of 12 | |

The failures all began as 3 MB were written, which takes the heap to a new height. A node that shares its core needs a multiple of that time, and the first collection then set every node touching the rest of its heap. Since e67a5c0 a node does that as it starts, which was meant for the crowd below and had cured this too. At 7cab15d, 19 more runs passed.

Nodes with a limit under 1 GiB still touch their heap late, and so does any heap beyond 64 MB.

## A crowd on a new process

That touching ran in the background, and cost each start about 180 ms of a core. It also holds the process's map of memory, for which new threads waited up to 38 ms. `TestThousandsConnectToANewProcess` sends its 4,500 sessions into just those moments, and failed 5 of 5 runs on four cores.

The clients' port now opens once the touching is done. It goes on beside the replay and the handshakes with peers, so it delays only a start that had nothing else to wait for. The test's own connections also gave up a buffer of 64 KiB each, which had been a fifth of its time. The two were not measured apart.

| cores | passed | slowest read, ms |
| --- | --- | --- |
| 4 | 5 of 5 | 14 to 41 |
| 3 | 5 of 5 | 46 to 74 |
| 2 | 0 of 3 | a tenth to a quarter took over 100 |

Two cores cannot do it. The crowd lasts 300 ms, in which the test's process spends about 300 ms in system calls and the node 200, beside five other nodes.
