# A redelivery got STALE after two fills

- About: a needless `STALE` for a message
- State: fixed
- Commit: dc9151e6
- Test: `TestARedeliveryThatOnlyFillsHaveFollowedIsNotStale`

The simulator found this, with seeds 97138599 and 97201213 at 6289d933, and 96023306 at e35964b4. A message's write was made, and its key was then filled twice. A second delivery got `STALE`, though nothing had been written since.

## Cause

A fill's version lies just above the one that its miss saw. The check of a message's write went back from a fill to that version, but only once. The second fill's miss had seen the first fill, whose version passed for another message's.

## Fix

The check takes the key's highest write from its history, if the fills have climbed from that. Anything else is judged as before.

`TestARedeliveryThatOnlyFillsHaveFollowedIsNotStale` fails without it, and the three seeds pass with it at their commits. It may cost such a redelivery one more read of the archive. No format changes.
