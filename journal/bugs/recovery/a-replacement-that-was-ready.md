# A replacement was ready before it held anything

- About: `/readyz` on a node that held nothing
- State: fixed
- Commit: 51e18421
- Test: `TestOnlyAPossibleReplacementStandsIn`

Found by an independent test of the operator's tools, by a model.

## How it showed

One of three nodes came back empty under another name, as a pod does in another zone. Every node answered 200 to `/readyz` while each group had two replicas, so a disruption budget would let a second go. Stopping one refused 20 of 20 reads.

## The cause

Readiness counted only the replicas that a node holds. A spare holds none, and a rebuilt replica is held only once it serves.

## The fix

`/readyz` is 503 on a spare while any holder is absent, and stays so while that node copies such a holder's replicas. Counting every copy would take all the receivers of a planned move out of their Service. The first version counted every *rebuild*, and an independent test of it, by a model, killed two of six nodes in six zones: all four survivors were unready, so the Service had no endpoint. A node knows that it was a spare only while its process lives. `WP.READY`, by which clients choose a server, is unchanged, since such a node forwards calls well.

## Tests

`TestOnlyAPossibleReplacementStandsIn`. `test/kubernetes/run` had demanded that such a pod be ready at once. It now demands that it answers and is not ready, and is ready once the lost node is drained.

## Cost

While a node is down, spares get no new connections through a Kubernetes Service. A probe also dials the nodes that have no link.
