# Homes

- About: which region decides a key, and how that changes
- State: current
- Commit: deee1186
- Test: `TestAMoveBuildsOnOneThatAnEarlierRaftGroupMayHaveMade`

## The problem

A decision is linearizable only while one region decides its key. Operators move homes, retire regions and lose them, and the table that names the homes spreads slowly. The table's Raft group can also be lost after a step that few nodes saw, and its successor can then take a different one.

## Options

None of these was timed. They differ in what they need and what they refuse.

| option | decisions on the moved keys stop for | it needs |
| --- | --- | --- |
| A fence, as for a change of scope | several polls of 250 ms, and for good if the command is interrupted | every node |
| The old home decides a release, with one change at a time, as in the model | one trip between the regions | every replica's word that the last change has ended |
| **A release, and each rule lists the epoch at which each region last gave up its keys** | the same | two replicas of each group |

We chose the third. A new home waits for the release of every earlier home, and not just the last. So changes may follow each other at once, a node may skip epochs, and the data path reports nothing about a move.

## A table that forks

Suppose that a lost Raft group moved a key from A to B, and its successor moves it from A to C. Both B and C would see A's release, and decide. So a change is first a proposal, which two replicas of every group must have on disk, and no proposal is ever withdrawn: the next builds on it as if it had taken effect. C then waits for B too. `TestAMoveBuildsOnOneThatAnEarlierRaftGroupMayHaveMade` plays this out.

One race is only reasoned about. Two Raft groups of the registrar would have to lead at once, each hearing from most of its nodes, while two operators change the same prefix. A change of scope relies on the same exclusion.

## Retirement and loss

A home never follows liveness, since nodes learn of a retirement at different times. `region retire` moves the homes before it closes the region. After `--gone`, the keys keep their dead home until `waypoint home resume`, because a hold that was granted there may still be in use.

The first version asked for every node's word, as scopes do. That would have made retiring the first region wait for any dead node in the cluster, which it had never done. The next moved homes before it looked at the region, and so waited for ever on a silent one in place of suggesting `--gone`.

Status once listed halts apart from its problems, so that a cluster which makes no decisions would not look unwell. That and other gaps are in [Halts and receipts follow a key](../../bugs/decisions/halts-follow-a-key.md).
