# Node.js cached what a write would have refused

- About: what Node.js cached unchecked
- State: fixed
- Commit: a4cc3084

**Found by** an independent test of the Node.js and Python clients, by a model.

`getOrLoad` added a number to a TTL that was a string, as from the environment, which made 2 s into 20 s or 2,000 s. It cached an array from the loader as zero bytes. A fill now takes its TTL and its value through the checks of `set`. A TTL in a string counts as its number, as it always did for `set`; any other type is `INVALID`. Python's `TypeError` for such a TTL is now `INVALID` too.

"a read-through checks what a write checks", in `client.test.ts`, shows it. It costs nothing.
