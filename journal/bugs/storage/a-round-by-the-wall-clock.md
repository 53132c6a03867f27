# A step of the wall clock could put a node to sleep

- About: a node with a relay, and a clock that stepped back
- State: fixed
- Commit: 61581ba4
- Test: `TestASharedRoundGoesByTheMonotonicClock`

Found by a model's reading of the code. It was not shown on real processes, which would take a step of the machine's clock between two readings.

## The cause

With a relay, a round begins at a multiple of its length by the wall clock. `Truncate` drops the monotonic reading, so the sleep until then came from a second reading of the wall clock. A step back in between lengthened it by the whole step, and that goroutine is the only one that flushes.

## The fix

The sleep comes from one reading, and is never longer than a round.

## The test

`TestASharedRoundGoesByTheMonotonicClock`.

## The cost

None.
