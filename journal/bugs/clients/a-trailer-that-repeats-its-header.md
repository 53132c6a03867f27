# A trailer that repeats its header

- About: a gateway's stream that was broken off
- State: replaced by [streams-by-marks](../../decisions/clients/streams-by-marks.md)
- Commit: 6df116be

**Found by** an independent test of the clients, by a model.

**How it showed.** Gateways in Python and Node.js that relayed a callee's stream were broken off at its end, though nobody used the cache after any header. 7bc46f7 did not check a stream's end.

**Cause.** Their sessions are sets of opaque tokens. A cache call or a merge replaced the header's token, the trailer added it again, and it then looked like news.

**Fix.** A trailer's tokens are passed over if the same response's header had them.

**Tests.** `test_trailer_that_repeats_the_header_does_not_move_the_session`, and its like in `http.test.ts`.

**Cost.** None.
