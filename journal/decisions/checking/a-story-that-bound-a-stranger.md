# A story that bound one session by another's read

- About: tests that held one session to what another had done
- State: fixed
- Commit: 6df116be
- Test: `TestOneReadCannotFillMemory`, `TestLargeReadsAreAnswered`, `TestLoadsOnRealServers`

**Found by** CI, once, with the Node.js client: "after the healing, a new session got 400".

## The cause

The conformance story `deleteBehindACut` healed a cut, and waited until a new session saw a delete. It then required a second new session to see it too. But that one has no token, and nodes learn of the regional cut a few milliseconds apart. On a busy machine, a client now and then takes its next call to a neighbour.

The same message could have meant a wrong answer: a session that saw the delete, and still took a standby's old row. CI's log cannot tell the two apart, so we measured, on real processes:

| trial | outcome |
| --- | --- |
| The story with Node.js, 16 clusters on 14 cores | One failure in about 6,570. The loader was not called, and the second session's token was from before the delete. The first session then got the new row. |
| Reads on bare connections, just as one node first shows the delete | In 1,497 healings that node never showed the old row again. A neighbour still did in 321. |
| The story with its last read sent to a neighbour, in all four drivers | 129 failures in 1,567, with CI's message. |

That the same happened in CI is inferred. We guessed at a hedge. A model that checked the change got the failure twice in 1,219 runs, and traced one: the client had simply changed its server. A first try at forcing one used the stories' relay, which takes one command at a time, and so hung in the cut.

## The change

Only the story changed. The session that first sees the delete reads a second deleted row at once, and must not get the standby's. A new session must get the new row as soon as every node of its region has the delete, and shows it. With those reads sent to a neighbour, a first version failed in none of 1,320 turns.

The other model ran both stories against mutants, and found two faults in that version, which are mended:

- It no longer caught a `WP.ROWS` whose miss left the delete out of its token, as the old story had in 9 of 120 runs. The story now checks that token.
- It waited only for each node's floor, which goes by two replicas of three. It now waits for their watermarks too.

We did not make nodes raise their floors together. No promise asks for that, and one paused node would then hold back its region's view.

## The same mistake elsewhere

A third model read the tests that start nodes, and changed ten more checks. A fourth checked those, and nine stand.

| test | what it assumed | now |
| --- | --- | --- |
| `overlappingScripts` | A second new session sees what the first did. | It keeps the first one's response. |
| `TestOneReadCannotFillMemory`, `TestLargeReadsAreAnswered`, the warm in `TestLoadsOnRealServers` | A reader sees writes that its token lacks. | It carries a token. |
| `TestARefusedAtomicWriteHarmsNoOtherGroup`, `TestFillLosesToWritesThatItsMissDidNotSee`, the Larkspur example | Every node shows what one has. | It waits for each. |
| `writeComesLate` | A new session's write beats another's of a millisecond before, though a client's clock errs early. | It carries a token. |
| Stock clients' `WP.SET` | The same, after a plain delete through any node. | It uses another key. |

`writeComesLate` had failed once by itself. It and the first two failed with a lagging floor or an early clock; the others were not made to fail. `TestDemo` and the frozen upgrade archives make like assumptions, passed with that lag, and are unchanged.

The fourth model found three changes that were not as strict. `TestLargeReadsAreAnswered` had lost its new sessions, and the wait in `TestARefusedAtomicWriteHarmsNoOtherGroup` had delayed its fault. Both are mended. `TestAnExportFromBehindALongCutCountsAsOld` had been right, and is put back: its new wait went round a real bug in exports.

## A token without the delete

The new check failed once in about 350 stalled runs: the miss's token had no time of the east beyond the fill.

The wrong guess was a stand-in. A stall can make the east commit a delete late, and the west may then commit it again in its own name. A reader's token would cover it by a time of the west, so the check would be too narrow. But in a trial on one replica, that reader's time for the east was still past the fill. `passClaims` raises it to a floor, and the stand-in also keeps its dependency on the story's first delete.

The story takes region 0 for the east. But `waypoint dev` let all regions found the cluster at once, so a stall could put the west first. With the west made to found, the story fails in just that way. Dev now founds its first region before the others, and the check is unchanged. The log of the one failure is gone, so it was not shown that the west had founded there.
