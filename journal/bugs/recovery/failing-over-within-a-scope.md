# Writes after a failover to a scope's other region were dropped

- About: writes that were dropped after a failover to the scope's other region
- State: fixed
- Commit: f14ef5ef
- Test: `TestAWriteAfterAFailoverWithinAScopeIsRefusedOrShown`

Found by an independent test of failovers with scopes, by a model.

## How it showed

One of a scope's two regions died, and its last sessions went on in the other. About 10 of 175 got `OK` for unscoped writes that stayed hidden, and that `retire --gone` then dropped.

## The cause

A session is let in if the shards outside scopes hold its past, though the cut has yet to reach it. For a past from the dead region itself, the scope's shards keep the cut from ever doing so.

## The fix

That allowance is not made for a session that has been in the silent region. It gets `TRYAGAIN`. The allowance has since gone altogether: [every write waits for the floor](failing-over-from-a-scopes-region.md).

## Tests

`TestAWriteAfterAFailoverWithinAScopeIsRefusedOrShown`. The story first ended with its cut unhealed, and the check of convergence rightly failed; it now retires the region.

## Cost

A few more sessions that left just before a cut are refused until it heals.
