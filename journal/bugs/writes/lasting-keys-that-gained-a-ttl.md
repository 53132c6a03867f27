# A transaction's lasting keys gained a TTL

- About: a transaction that waited through a stall
- State: fixed
- Commit: 04bc309c
- Test: `TestAChangeWithoutATTLNeverGainsOne`

Found by an independent test of transactions under stalls, by a model.

## How it showed

`MULTI`, `SET fare 455`, `SET hold 12A EX 600`, `EXEC` waited through a stall of 30 ms and was acknowledged. The fare was then a miss for good, 20 times of 20. No release had this: it came with the fix that dates a plain write by its arrival.

## The cause

That fix made the part of a TTL that is already spent negative. Every change whose TTL was above that part was shortened by it, and zero, which means none, now was.

## The fix

A change with no TTL is left alone.

## Tests

`TestAChangeWithoutATTLNeverGainsOne`.

## Cost

None.
