# Reading all of a Redis cluster

- About: a migration that misses no shard
- State: current
- Commit: 6f791ac9

## The problem

An export listed the servers once and passed over replicas. If a shard failed over before its turn, both of its servers were replicas when asked. That, or a shard with no live server, left out about 10,000 of 30,000 keys with no error.

## The choice

Comparing with `DBSIZE` fails on a source in use, and `cluster_state` is `ok` with a dead shard unless full coverage is required. So the export counts slots. Each server says which it owns, before and after its walk, and its config epoch and run ID must not change in between. A slot that is migrating has keys on two servers, and counts for neither. Servers are asked again until the slots that were read include every assigned one, or a pass adds none, which is an error.

In 15 exports with failovers of unread shards, none ended well with a key missing, and the last gave all 30,000. A dead shard gives an error. A dead replica no longer does.

## Groups

An export by a glob left out the groups' keys, so every restored row of a group was a miss. Adding all groups' keys would undo invalidations of groups that nobody asked for. The export notes the generations that its rows carry, and only if there are any does it scan again, for the keys that hold those.
