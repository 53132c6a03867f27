<!-- Generated by: go test ./test/manual -rewrite -->

# Decisions: clients

31 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A local cache that respects tokens, in Go alone](a-local-cache-that-respects-tokens.md) | copies in the process that keep promise 2, what they gain, and why the other clients have none | current |
| [A lone call wakes fewer threads](a-lone-call.md) | how one unpipelined call in the Go client came to cost what a bare socket does, and why the client's CPU under load was not halved | open |
| [A slow server's backlog stays in the client](a-window-for-each-connection.md) | calls that were given up, a client that is starved itself, and what each rule of the Go client's load control is for | current |
| [Clients no longer read or build a token's bytes](an-opaque-token.md) | the texts that clients join in place of building tokens, the label for rows, and what earlier clients allow | current |
| [Routing and connections in the client](client-connections.md) | routing, and sharing connections | current |
| [Leaving a silent server](client-failover.md) | leaving a silent server | replaced by [go-client-silence](go-client-silence.md) |
| [A browser's token in cookies](cookies.md) | a browser's token, and why its cookies cannot be both few and exact | current |
| [Decisions in the clients](decisions-in-the-clients.md) | typed decisions, their fakes, Django's counters, and what they cost | current |
| [Every copy of a write has a deadline](every-copy-of-a-write-has-a-deadline.md) | how a write that was given up is kept from undoing its session's next, what that costs, and what is left | current |
| [Fakes that show a dropped token, and the wait in a span](fakes-and-spans.md) | fakes that show a dropped token | current |
| [Rolling tokens out, and finding one that is dropped](finding-a-dropped-token.md) | rollouts, clients' names, `WP.TOKEN` and a store for express-session | current |
| [Silence and slowness in the Go client](go-client-silence.md) | when the Go client hedges, leaves a server and retries | open |
| [Handles in Node.js, and streams without trailers](handles-in-nodejs.md) | why Node.js calls go through a handle | current |
| [A message's ID fixes the write's version](ids-from-messages.md) | making a redelivery the same write | replaced in part by [servers-stamp-messages](../protocol/servers-stamp-messages.md) |
| [The Java client](java-client.md) | one I/O thread, sessions that no thread inherits, the container's own buffer, and how Spring's `put` is told from a fill | current |
| [Keeping clients off a node that cannot serve](leaving-a-node.md) | moving stock clients off a node that cannot serve | current |
| [Clients leave a starved machine](leaving-a-starved-machine.md) | how clients find that their nearest server's machine is starved, and where they go | current |
| [Why the Go client is not a module of its own](one-module.md) | why the Go client shares the server's module, and what a user downloads | open |
| [Which region is a client's own](own-region.md) | which servers may answer a read with no token | current |
| [The Python client](python-client.md) | one core for blocking and asyncio calls | current |
| [Python never guesses a session](python-never-guesses.md) | sessions in generators, and Django's logout | current |
| [Python threads beside far calls](python-threads-beside-far-calls.md) | a profile, and three trials that were not kept | open |
| [redis-py after all its nodes were replaced](redis-py-and-drained-nodes.md) | making redis-py read the slots again | current |
| [An overloaded client counts its calls under way](room-in-an-overload.md) | why a starved Go client let in far more sessions than it could serve, and the bound that stops it | current |
| [A `with session:` belongs to its generator](sessions-in-generators.md) | sessions in streamed Python bodies | replaced by [python-never-guesses](python-never-guesses.md) |
| [Silence is judged by connection](silence-by-connection.md) | how Node.js and Python tell a dead connection from a waiting call | current |
| [Carrying a stream's session by a mark](streams-by-marks.md) | carrying a stream's session without trailers | current |
| [A token is joined, never replaced](tokens-on-the-way.md) | carrying the token through proxies and middleware | replaced in part by [streams-by-marks](streams-by-marks.md) |
| [Several clusters in one token](two-clusters.md) | several clusters in one token | current, but [only with an option](../../bugs/clients/the-wrong-cluster.md) |
| [The client's clock, and when a write takes a new ID](write-ids.md) | the client's clock, and when a write takes a new ID | current, but [an ID that may have landed stays](../../bugs/clients/unseen-suspensions.md) |
| [Writes that follow their token](writes-that-follow-their-token.md) | a write between a response's token and its leaving, and between a gRPC call's token and its request | current |
