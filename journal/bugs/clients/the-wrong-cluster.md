# A token of the wrong cluster read with no past

- About: a token that read with no past
- State: fixed
- Commit: 5b71321c

**Found by** reading, and admitted in [two-clusters](../../decisions/clients/two-clusters.md). A model's check of the known issues then showed it on real processes.

## Cause

So that a session could use several clusters, the clients began every token with `new.`, which tells a server to pass other clusters' tokens through and to start a session if none is its own. A service that was pointed at the wrong cluster got no error.

## Fix

Nothing in a token tells a wrong cluster from a second one, so the application says which it means: `SeveralClusters`, `severalClusters` or `several_clusters`. Without that, clients send tokens as they are, and the server answers `BADTOKEN`. The default is the safe one.

## Test

The story "the token of another cluster is refused". The story of two clusters sets the option. So does that of forged cookies, where it expects a foreign cookie to be served; without the option it demands one `BADTOKEN`, after which the cookies are gone.

## Cost

A program that uses several clusters must set the option, as it upgrades, in every client that those sessions reach. A browser that brings the cookie of another cluster has one request refused. With the option set, a wrong cluster still goes unnoticed.
