# A Node.js proxy added a cookie with each response

- About: a proxy that could not merge tokens
- State: fixed
- Commit: 5e8e482f

**Found by** a reading of the project's own records, by a model.

A proxy with the middleware and no client cannot merge tokens. It kept those that a browser brought and added the callee's, so 140 responses in a minute got the browser refused.

The callee's token covers those that it was sent, so it can replace them, unless the response is a cache's copy of another's. So all three middlewares send the header `waypoint-sender` back, and the proxy replaces tokens only if it finds its own session's name there. It replaces only what the browser brought: a cache could repeat one response for two requests of a session, with a write between them.

Through Express and `http-proxy-middleware`, 200 responses in a row now leave one cookie. "A proxy replaces a browser's cookie" and the story "a proxy's name is sent back" show it. A response to a Node.js caller grows by 55 bytes. Before a callee of the last release, the cookies grow as they did.

The limit on overlapping writes stays: [no design is both bounded and exact](../../decisions/clients/cookies.md#no-design-is-both-bounded-and-exact).
