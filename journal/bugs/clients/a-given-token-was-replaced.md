# A token that the sender gave was replaced

- About: joining the sender's token
- State: fixed
- Commit: 518da3b1

**Found by** an independent test of the Node.js and Python clients, by a model.

An outbox relay passed a stored token to Celery in `headers=`. `waypoint.celery` put the relay's own in its place, and 20 tasks of 21 read the replaced fare. It also removed the header if there was no session, and an eager task ignored it.

The tokens are now joined, there and in the transports for httpx, requests, `fetch` and Go, which all had the same assignment. A chord's callback still gets none. Go's `Inject` still replaces, since that is what it is called for.

`test_token_that_a_relay_gives_is_kept` and each transport's test of a given token show it. A damaged token that used to be overwritten now fails the call.
