# A halt blamed the replicas

- About: the wrong error for a plain decision
- State: fixed
- Commit: 50cb75fc
- Test: `TestACounterWhoseHomeIsGoneWaitsForTheOperator`

**Found by** an independent model that checked a record of clients' calls, on real processes.

**How it showed.** In a shard that awaited `home resume`, a plain `INCR` got "two replicas did not confirm the write in time". Only a call with a client's ID was told of the halt.

**Cause.** The server gives that text to any write without an ID that was sent to a replica and then refused.

**Fix.** A halt keeps its own text. Its prefix is still `TIMEOUT`, so that stock clients do not send it again.

**Cost.** None.

**Test.** `TestACounterWhoseHomeIsGoneWaitsForTheOperator`.
