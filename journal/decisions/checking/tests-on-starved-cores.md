# Tests on starved cores

- About: checks that needed a quick machine
- State: fixed, but for one untraced failure
- Commit: 6df116be
- Test: `TestOnRealServers`, `TestRepliesMatchValkeys`

## The benchmark's own test

**Found by** CI, once. `TestOnRealServers` dropped the token, and required a stale read. Its 11 bookings never change region, so that took a race with the local floor. Six nodes under the race detector had 1.24 cores, a booking took 770 ms, and the floor won every time.

That run now accepts either outcome, and keeps its other checks. A further one cuts the regions apart, with a seed whose bookings cross the cut, and must be stale. A first try kept the old seed, and failed as often as before.

On two cores beside a busy loop, the test also failed because a case of `wide` got `TIMEOUT` for its only calls. All cases now run again, for up to a minute, until each has a success in one run. A first error that is no refusal or timeout still fails it. There, the old test failed in 8 of 12 runs, and the new one in 1, for a socket's timeout that it now takes too.

A model that had not written these checked them. The first still catches a benchmark that keeps its tokens. A version of the second that repeated only the refused cases missed lasting refusals, so the whole run is repeated, as it advised.

`scripts/test` also runs half as many of these packages at once, and bounds their parallel tests. The fault suite runs as before.

## A TTL that aged

On a loaded machine, `TestRepliesMatchValkeys` once got a TTL of 999 where Valkey had 1000. Each server counts from its own copy of the command. The two may now differ by the TTL's measured age, rounded to seconds, and so not at all under 450 ms. A model that had not written this found that it still catches three mutants of `TTL`.

## One that was not traced

The Python package's tests failed once, beside other loads, and we did not keep the output. They passed in the next 31 runs. The cause is unknown.
