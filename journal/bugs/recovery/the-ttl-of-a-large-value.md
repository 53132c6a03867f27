# No decision can change the TTL of a value of over 1 MiB

- About: `ERR` for `Expire` of a value of over 1 MiB
- State: open
- Commit: 14b2d311
- Test: `TestADecisionChangesTheTTLOfAnyValueThatSetStored`

An independent model testing the clients found this on real processes. `Set` stores up to 4 MiB, but `Expire` and Django's `touch` then get `ERR`, and nothing changes. So does a plain `EXPIRE` with a condition. Django's `add` fails on a key that holds over 2 MiB, for the limit on a reply.

**Cause.** The clients change a TTL by a decision, and a decision's result carries the whole value. `Runner.retime` stores it again, which meets `keycmd.MaxValueBytes`.

**Why it is open.** The limit cannot just be lifted. A record of 4 MiB must hold a batch, the value and the reply, as `decider/tunables.go` checks. A fix needs a result that changes only the TTL, which changes the journal's format. None was tried.

**Test.** `TestADecisionChangesTheTTLOfAnyValueThatSetStored` is expected to fail. Django's `add` has no test.
