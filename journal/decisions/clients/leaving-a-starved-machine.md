# Clients leave a starved machine

- About: how the Go client finds that its nearest server's machine is starved, and where it goes
- State: current
- Test: `TestACrowdLeavesAServerThatIsFarSlowerAtAnyLoadAndComesBack`

## The problem

On sixty machines at the peak, a read through the four slowest took 127 to 177 ms, against 30 to 45 on most. Their clients never left. [Trials by `PING`](../speed/the-right-witness.md) move a crowd only to a server that answers within 3 ms, and there the quickest took 7. For the same reason a dead machine's clients stayed on whichever neighbour they fell on.

## The rule

A client whose calls are slow lends a quarter of them to a rival, and compares the two sides' geometric means over the same moments. `client/contest.go` has the details.
