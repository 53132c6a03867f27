# A request's own header was dropped, or refused

- About: a request's own header, dropped or refused
- State: fixed
- Commit: 526d0e89
- Test: `TestTransportJoinsAStoredIncomingHeader`, `TestIncomingHeaderCanBeImportedAfterAWrite`

**Found by** an independent test of the middleware's fixes, by a model.

| how it showed, in Go | cause | fix |
| --- | --- | --- |
| A handler stored its incoming header in an outbox, and a relay gave it to a `Transport`. 10 stale reads of 10. | The transport took any copy of an incoming header for its own session's, and dropped it. | It merges every given token with the session's, into one. |
| `Import` or `Merge` of the request's header failed after a cache call. | The header is [marked as outdated](outdated-copies-of-the-header.md) by then, and the mark made it a bad token everywhere. | Those and `MergeHeader` take it, as the past of the request's caller. `Accept` and `Extract` still refuse it outside the request. |

`TestTransportJoinsAStoredIncomingHeader` and `TestIncomingHeaderCanBeImportedAfterAWrite` show them.

A service that receives a token with `Import`, and not with our middleware, `Accept` or `Extract`, no longer refuses an outdated copy that a proxy forwards. The text alone cannot tell it from the request's own. A damaged given token now fails in the transport, not in the callee.
