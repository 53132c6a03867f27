# Explaining a loss

- About: how `LOST`, status and `waypoint token` give the cause
- State: current
- Commit: 0b748445

## The problem

A region lost its disks and was recovered. Sessions in the other region then got `LOST`, with one fixed sentence. Status was healthy and showed no trace of the event, and `waypoint token` said that every server covered their tokens. That was true, and no help: coverage compares watermarks, which a loss does not lower.

## The decisions

**The replica that refuses gives its reason.** Each keeps the latest loss of every region's group of its shard: when it was, from when writes may be gone, and whether older values were dropped. A refusal leaves most fields of a reply empty, so these travel in them, and no other reply grows. The entry server adds the region's name.

**The token command asks the nodes.** It could have applied the rule to the losses in their reports. But a token gets `LOST` in eight places, most of which depend on restarts, seals and roll calls that reports do not have, and a second copy of those rules would drift. So `/status.json?token=` has each node run the checks of a real call, and the command groups the answers. It judges a write with the token's whole past, which meets the most checks. A read of another key may still pass.

**A past loss is not a problem.** Replicas keep the record for good, so as a problem it would leave the cluster degraded for ever, and fail every `status --check`. It has a line of its own. Each group dates its own loss, so those within 10 s are shown as one event.

## A wrong guess

The first test expected that wiping a whole region drops all older values. It does not if no surviving write depends on a lost one. A session that never left the other region then reads once more, and that read moves its token past the gap, so only its *next* call gets `LOST`. That is hard to work out from outside, and is why the text gives the times.

## Limits

Only the latest loss of each region and shard is kept. If a restore from backup took the record too, the text names the shard and the kind of event, but no time.
