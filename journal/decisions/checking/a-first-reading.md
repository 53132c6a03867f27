# A first reading

- About: where a newcomer to the code stumbled
- State: current
- Commit: 25200d12

## The problem

Someone who knows the field should be able to take the code over in a day. Its authors cannot judge that. So a model that had not seen the project began with `README.md` and `CONTRIBUTING.md`, at 7cab15d. It followed the tutorial, traced a read and a write, and said where three kinds of change would go. It read the manual and the code, and no journal entry. This trial is model-made, and no person has repeated it. A model reads whole files at once, so its time says nothing of a person's.

## The tutorial

All six steps and `waypoint demo` gave the values that the manual shows, on one core. The build took 38 s, and the cluster served after 5 s. When step 4 is pasted at once, its `TRYAGAIN` has another text, since the cut is under 120 ms old. That was left.

## Where it stumbled

| stumble | mended by |
| --- | --- |
| The README ran `waypoint` straight after `go install`. Only the tutorial set `PATH`. | The same line in both. |
| Both routes began at a handler, and the read's had no reply. | They run from `conn.handle` to the reply, with a file for each step. |
| The routes read as chains of calls, but `wpRead` does not call `Host.LocalRead`, nor `coordinate` `commit`. Each layer gathers work for later. | Saying so, and naming the functions that take it up. |
| The write's route left out the journal, the peer, and the wait for the third replica, which are the first promise. | Three more steps. |
| `server` has 43 files and `node` 65, with no map. `replica` had one, and was the easiest of the three to enter. | A `doc.go` in each. |
| The comment on `server` said that plain commands run one after another, and nothing of local reads. | Its three routes. |
| `bestRelay` has nothing to do with the relay. It picks a third region. | It is `bestDetour`. |
| `entry` is a node's role in `node`, and a write in `replica`. A round is a call's step, and a busy node's batch. The journal is a node's log, and this folder. | Each is explained where it is first met. Renaming them would also have outdated `default.pgo`. |
| `waypoint --help` said "refound", which only the code defines. Five comments still said "council". | Plain words. |

## Where a change goes

| to add | what the page said | what it lacked |
| --- | --- | --- |
| a command | a row and a handler | New work on keys needs a `node.Kind`, and perhaps a `wire.Verb`. The manual and `test/access` list commands too. |
| a transport | replace `link.Mesh` | The seam is `node.Links` and `link.Owner`. The host gives the node a `relay.Links`, which is also the best example. |
| a repair source | `Replica.repair` | The other end: `stream.go` answers, and `feed.go` takes the answer. |

## What is still hard

Recovery. Its files are each explained, but tracing one hang after a restore took nine of them, and two wrong guesses. `doubts`, `audit`, `dependents` and `reunite` each keep a part of one question: which times may this group lack?
