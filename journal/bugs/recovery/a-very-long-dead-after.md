# A very long dead-after meant none

- About: a wait that overflowed
- State: fixed
- Commit: 87cc75e9
- Test: `TestTheLongestDeadAfterRebuildsNothing`

Found by an independent test of the operator's tools, by a model.

## How it showed

With `dead-after = "876000h"`, three silent nodes were rebuilt at once.

## The cause

The leader waits ten times as long when many are silent, which overflowed from 29 years on.

## The fix

The leader counts at most 20 years. Refusing the setting would have stopped nodes that run with it today.

## Tests

`TestTheLongestDeadAfterRebuildsNothing`.

## Cost

None.
