# A retirement gives up no values by itself

- About: giving up values only with `--accept-loss`
- State: current
- Commit: 5ffb68a9

## Problem

A dead region's history ends at a time that some shard has shown. After a second fault, another shard may lack writes from before that time. Nobody knows which keys they replaced, so that shard dropped all its values, without asking. Eight stories of the simulator showed this, by different routes, and we had been closing routes one at a time.

## Options

| option | verdict |
| --- | --- |
| End the history at the slowest shard's time | Surviving writes that depend on a later time would be dropped, in every shard. Not built. |
| Never let the cut pass a group that is out | One group's outage would stop other regions' writes from showing in all shards. Not built. |
| Wait for the operator | Chosen. It saves no value, but the operator chooses when the database takes the load. |

## Rules

**A shard that lacks a retired region's last writes waits for `--accept-loss`.** The retired region's entry in the map carries that word, at one version higher, so it can follow the retirement and nothing takes it back. The command does not wait to learn whether it is needed: a group that is down may itself be waiting for the retirement. Status names the shards and the command. Seven of the eight stories now test this, in `acceptloss_test.go`.

**A newcomer copies rather than take a compacted log from a peer.** That was the eighth story, and a bug: each restored replica opened a gap where its backup ended, though its source was whole. The story failed in 3 of 3 timings without the fix.

**`retire --gone` names all dead regions at once, and every other must answer.** With four regions cut two and two, each side could retire one region of the other. After the healing both stopped, with any scope that only they had. Now each side must retire all of the other, and nodes already ignore what a retired region says, so both go on.

## Cost

A stricken shard refuses every session that may depend on the missing writes until the operator acts, where it used to answer misses. On real processes, with four regions, a plain read in the scope's surviving region still got its old value during the wait, and a miss afterwards. A region cannot be retired as gone while a third is merely out of reach.

## What stays

A newcomer may still start from the peer that is behind, in the 120 ms before a region's silence is noticed. If the other peer's disk is lost just afterwards, no replica has those writes, and the shard waits as above.
