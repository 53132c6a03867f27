<!-- Generated by: go test ./test/manual -rewrite -->

# Decisions: checking

40 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A check of the tests after 786ba178](a-check-of-the-tests-after-786ba178.md) | an independent check of later changes to tests and promises | current |
| [A first reading](a-first-reading.md) | where a newcomer to the code stumbled | current |
| [What a long sweep found](a-million-schedules.md) | what long sweeps found | open |
| [A ratio of two tails](a-ratio-of-two-tails.md) | how a cut's cost to local sessions is told from the host's noise, and now in virtual time | current |
| [A story that bound one session by another's read](a-story-that-bound-a-stranger.md) | tests that held one session to what another had done | fixed |
| [A sweep of the simulator after the fixes](a-sweep-after-the-fixes.md) | what the last sweeps of the simulator found | open |
| [Checking every answer of the benchmark](benchmark-checker.md) | checking every answer under load | current |
| [Roaming hops go to one neighbour at a time](cheaper-handoffs.md) | what `--roam` cost the machines that it measured, and how generators now hand hops over | current |
| [Checking decisions and barriers from outside](checking-decisions-and-barriers.md) | each promise, how it was checked from outside, and which were not | current |
| [Checking the promises from many hosts](checking-from-many-hosts.md) | checking without a common clock | current |
| [Checking pipelines and atomic writes](checking-pipelines.md) | checking pipelines and atomic writes | open |
| [Checking scopes from outside](checking-scopes.md) | scoped keys in the independent record, and the faults that it catches | open |
| [Checking that a write is secure](checking-the-third-copy.md) | checking that no client hears of a write too soon | current |
| [Checking the promises with relays](checking-with-relays.md) | the promises while relays fail, and a late read that was no stall | open |
| [Checks after the last fix](checks-after-the-last-fix.md) | the record, sweeps, upgrades and soak on the last code | current |
| [The checks of commit edc0de55](checks-of-edc0de55.md) | upgrades, schedules and long faults on one commit | open |
| [Checks that were put back](checks-put-back.md) | four loosened checks, planned restarts in the simulator, and its speed | current |
| [CI on a machine whose host takes its cores](ci-under-stalls.md) | tests on a host that takes their cores | current |
| [The client's and generator's CPU goes on waking up](client-and-generator-cpu.md) | where the client's CPU goes, and the echo as a floor | open |
| [Checking the promises from outside](fault-suite.md) | checking the promises on real processes | current |
| [Independent checks of the promises](final-check.md) | independent checks of the promises | current |
| [Four assumptions about outside things](four-assumptions-about-outside-things.md) | what running btrfs, redis-py 8.2 and django-redis showed about code that was written from their documents | current |
| [Four rare schedules](four-rare-schedules.md) | four failing seeds, traced | current |
| [A load generator that shares its cores](generator-beside-servers.md) | a cheap load generator | current |
| [Invariants, and scripts that show messages](invariants-and-scripts.md) | what test builds assert, and transcripts free of timing | current |
| [Keeping the cores of timed tests awake](keeping-cores-awake.md) | why timed tests failed on a host that seemed calm, and what cured it | current |
| [Known issues with no expected failure](known-issues-without-a-test.md) | which have no expected failure, and why | current |
| [What the laboratory models and checks](laboratory.md) | what each tool models, checks and leaves out | current |
| [Schedules that are late only in the simulator's steps](late-in-small-steps.md) | schedules that are late only in the simulator | current |
| [Memory in the soak](memory-in-the-soak.md) | the soak's memory follows its rate; six needless refusals traced | current |
| [Distant regions and silent cuts on one machine](network-on-one-machine.md) | distant regions without privileges | current |
| [Injecting partial faults](partial-faults.md) | stutter, slowness and silent connections, and what they still cost | open |
| [Parts, layers and tunables](parts-and-tunables.md) | splitting large types, and where the constants are | open |
| [A second reading of the fast paths](second-reading.md) | a review of the fast paths | current, but [the ring in shared memory](../storage/journal-on-disk.md#one-path) is replaced |
| [Shortening CI](shorter-ci.md) | what made CI long, and lanes for the fault suite | open |
| [The simulator, and what it found](simulator.md) | the oracle, and the bugs that it found | current |
| [Tests on starved cores](tests-on-starved-cores.md) | checks that needed a quick machine | fixed, but for one untraced failure |
| [Tests that changed](tests-that-changed.md) | which tests became looser after cd69611, and whether they had to | current |
| [Waiting for a calm machine](waiting-for-a-calm-machine.md) | how timed tests keep out of the host's busy spells, and of each other's way | current |
| [Where the documents disagreed](where-the-documents-disagreed.md) | which of two promises stands, in twenty places | current |
