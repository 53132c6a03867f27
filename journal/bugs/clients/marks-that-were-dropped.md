# Marks that were dropped in silence

- About: nine paths to a stale read
- State: fixed
- Commit: 47db9d21
- Test: `TestAHeaderDoesNotStandForALaterBypassOfItsKeys`

**Found by** independent models testing the Go, Node.js and Python clients. Each gave a stale read with no error.

| how it showed | cause | fix |
| --- | --- | --- |
| A WebSocket's server missed writes that its caller had learnt of from a stream, in Node.js and Python. | A mark in the peer's header was never pinned, even when it came again from another service. | Only arrivals through the peer's own stream are left out, as in Go. |
| A Node.js proxy made a cache call between `writeHead` and the body, and its caller missed the relayed stream's writes. | That call resolved the relayed mark before the header left. | The header keeps the marks that it was given. |
| A Node.js answer to `HEAD` lacked a write from between `write` and `end`. | The token was fixed at the first `write`, though Node sends nothing until `end`. | Such a write fixes nothing. |
| A FastAPI stream with status 204 or no length to fill left before its dependency wrote. | An empty chunk released a header that was the whole response. | The header waits for the end. |
| A browser that came back by a bank's POST missed its WebSocket's writes. | Chromium sends no `Sec-Fetch-Site` with a handshake, so the cookie was only `Lax`. | A handshake with `Origin` gets both kinds of cookie. |
| A browser missed its WebSocket's writes behind a `ReverseProxy` with no `Transport`. | The cookies were made at `Hijack`, before the proxy had copied the backend's header. | A header that is written by hand is held until it is whole, and each token in it gets cookies. |
| A copy of a handler's headers was sent on, or extracted, in another session. | Go and Node.js cut the copy's mark off in any session. | The copy's `waypoint-sender` names its session, and only that one cuts the mark off. |
| A stream went on after its sender's second fallback for a key. | `WP.PIN` compared the keys of two bypasses, and not their times. | It also refuses a bypass that is over 30 s later than the header's. A header may have a bypass with no time yet, so each client also counts its own fallbacks. |
| Go's `Warm` replaced a group's rows with rows that no read accepts. | It read the generation by a call that can fall back, and so got one that was never stored. | It reads and starts the generation without a fallback, as the other clients do. |

An independent model found that the first of these fixes broke WebSockets through a Node.js proxy with no client. The proxy relays its callee's header, and took that for another service's mark, which it could not pin. A relayed mark now counts as coming from the peer that named it. It also found that to refuse every later bypass aborted sound streams, since parallel calls give one bypass different times. The 30 s of room hide nothing: a receiver takes only rows that were loaded a minute after its bypass, from a standby under 30 s behind.

**Cost.** A request that copies `waypoint-token` without `waypoint-sender`, or in a fork, makes its callee ask every region. A stream now ends at any fallback after its header, as the manual says.

A callee's second fallback for a key needed [a fix of its own](../recovery/a-fallback-with-the-same-text.md).

**Tests.** The conformance stories in `marks_test.go`, `marks.test.ts`, `wphttp`'s `handshake_test.go` and `given_test.go`, `TestAHeaderDoesNotStandForALaterBypassOfItsKeys`, and the last cases of `test_websockets.py` and `test_endings.py`.
