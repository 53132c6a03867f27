# A Node.js proxy's raw headers had an old token

- About: a Node.js proxy's old token
- State: fixed
- Commit: 5a84ef24

**Found by** an independent model testing the Node.js client.

**How it showed.** A proxy made a `GET` with `request.rawHeaders`, wrote a key, and then ended the request. Its callee read the old value.

**Cause.** Given a list, Node writes out the header as the request is made, but sends that text only with the body or the end. The token was refreshed at the first moment.

**Fix.** The token and the sender are replaced in that text just before it is sent. A mark would have done too, but would cost every such callee a sync. The fix rests on Node's `_header` and `_headerSent`, as the hook beside it does on `_storeHeader`.

**Test.** `rawheaders.test.ts`.
