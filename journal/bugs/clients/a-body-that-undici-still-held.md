# One POST ended a Node.js proxy, and Node.js 26 hid a WebSocket

- About: a Node.js proxy that crashed, and a WebSocket that was not followed
- State: fixed
- Commit: a7779766

**Found by** an independent model testing the Node.js client.

**How it showed.** A proxy forwarded `request.headers` and a Readable with `undici.request`, or with `@fastify/http-proxy`, and its process ended with "this.body.off is not a function". On Node.js 26, a service that used Node's own `WebSocket` read replaced values, with no error.

**Cause.** Both hooks rest on undici's request object. The client replaced the body by a generator, while undici went on using it as a Readable. And undici 8 renamed `onUpgrade`, which the client then skipped in silence.

**Fix.** A Readable is replaced by a Readable, which stays unread until undici reads it, and passes failures both ways. The client knows both names of the method. If a request has neither, it warns and spoils the token, so that the server refuses the WebSocket.

An independent model then found that a `form-data` body hung, since undici destroys that old kind of stream as it ends, which `pipeline` takes for a failure. Such a body is now piped by hand.

undici has no public way to hold up the body or the socket of a request that another module makes. A dispatcher of ours would not reach `@fastify/http-proxy`, which makes its own.

**Cost.** None.

**Tests.** `undici.test.ts`. Node.js 20 cannot run undici 8, so that case publishes a request of its shape.
