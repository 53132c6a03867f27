# A loss of power under the first release

- About: an exception that covered a loss of power
- State: replaced by [upgrading-what-cannot-be-proved](../../decisions/restarts/upgrading-what-cannot-be-proved.md)
- Commit: 505eaa97
- Test: `TestHearsayStandsInForAWitness`, `TestALossOfPowerUnderTheFirstReleaseShowsNoReplacedValue`

**Found by** reading, when [the exception](../../decisions/restarts/after-a-loss.md#can-a-loss-of-power-to-a-whole-group-hide-less) was made, and shown by a story in the simulator.

**How it showed.** A group of 4eca8de lost power, and was started under a later release. It was refounded with nothing hidden, and showed a value beside a write that depended on its replacement.

## The cause

That release kept its proof in shared memory, so one that was killed in a container has none, and its data must open whole. The exception for that covered every journal that the release had left open.

## The fix

A loss of power comes with a reboot. A journal with no witness, which was left open and whose manifest last changed before the machine started, is now trusted as little as a copy. A group with such a disk holds an inquest like any other.

**Tried first:** to drop the exception. The stored directories of a killed cluster then waited for the operator, since their last writes depend on times that no watermark covers.

## What stays

Files that are copied, or given another owner, between the loss of power and the upgrade look like those of a kill. The release would show the same values from them.

## Tests

`TestHearsayStandsInForAWitness` and `TestALossOfPowerUnderTheFirstReleaseShowsNoReplacedValue`.

## Cost

A cluster of 4eca8de that is killed, and whose machines reboot before the upgrade, counts as having lost power. No format changes.
