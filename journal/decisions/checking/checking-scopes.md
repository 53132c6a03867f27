# Checking scopes from outside

- About: scoped keys in the independent record, and the faults that it catches
- State: open
- Commit: 78c7099f

## The problem

`test/witness` is the one check that shares no code with the protocol, and it used no scoped key. The workload and the rules come from the manual, and not from the scopes' code.

## The workload

The scripts declare a scope of one region and, with three regions, one of two. They declare a third under load, and each recorder begins to use it once it shows in a file of `waypoint scope list`.

| option | verdict |
| --- | --- |
| Every session picks keys of every scope | Then every session crosses every cut, and "only victims and crossers are refused" would check next to nothing. |
| Sessions with scoped keys alone | No dependency would span scopes. |
| **Twelve more tasks that use all keys, beside the old sessions** | Chosen. The old ones read values that depend on scoped writes, and get no new excuse. |

Each scope also gets plain readers, listings in and outside its regions, and contested keys that must converge.

## What the checker allows

- A call on a key that its region lacks counts as a visit to the scope's regions. So their cut excuses a refusal, but one of their nodes does not, nor a third region's cut after its first second.
- Such a read may take 2 s more. Within the scope's regions it has 100 ms.
- A plain read from outside must see what was acknowledged in the scope's first region.
- A listing outside the scope's regions must have none of its keys. The manual had not said that a pattern which begins with the prefix gets `ERR` there.

## Planted faults

Each was put into the replica for scoped shards alone, and run for 20 s on three regions with no other fault.

| fault | violations |
| --- | --- |
| A read ignores its token | 70 of 62,851 values |
| A snapshot's part is read at the watermark | 8 of 3,130 snapshots across scopes; 74 of 3,150 with the final writer |
| The same, for the replica's own region alone | none of 2,162, at a lower rate; 7 of 3,164 with the final writer |

The first writer of the chain of keys picked a scope for each write. Most writes then followed a trip, which gave the one before time to spread. It now alternates between two scopes for half a second.

## Runs

All had two cores of a busy machine, 150 calls a second asked of each recorder, and no wrong answer, lost write or abort.

| script | seed | s | faults | values | snapshots across scopes | reads over 100 ms | refusals with no excuse |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `one-machine.sh`, 9 nodes | 17687 | 90 | 6 | 446,713 | 6,540 | 25 of 50,734 | 2 |
| the same, with a tenth of the scopes' listings | 17687 | 130 | 13 | 702,417 | 9,946 | 1 of 71,121, at 105 ms | 0 |
| `relays.sh` | 15245 | 100 | 13 | 300,792 | 7,527 | 2 of 41,008, at 101 ms | inconclusive, for stalls |

In the first run, nine more scans at once took 150 ms a page, and both refusals were of those. The three late reads of the other runs had no scoped key. The limits of time have yet to be checked with scopes on a quiet machine. No write races a declaration, and no scope is removed.
