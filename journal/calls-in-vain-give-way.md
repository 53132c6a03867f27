# Calls in vain give way

## The problem

`TestCallsThatWaitInVainDelayNoOthers` sends a node 160,000 calls a second that a cut or a dead group dooms, and times a sound `GET` beside them. It failed twice in CI on a busy host.

[Refusing at once](refusing-at-once.md) had kept those calls from waiting, but each still cost the node 5 to 6 µs, or most of a core in all. Once the host took a part of that core, every step of the sound read queued behind 500 connections.
