# Node.js keys with half a surrogate pair collided

- About: keys that collided in Node.js
- State: fixed
- Commit: a4cc3084

**Found by** an independent test of the Node.js and Python clients, by a model.

Node.js encodes every lone surrogate as U+FFFD, so keys that were cut through different emoji were one key, and a read gave another key's value. Such a key or group is now `INVALID`, as it is in Python, which raised `UnicodeEncodeError`. Encoding the halves apart would make keys that other clients cannot spell. Values are still stored with U+FFFD, which confuses no two of them.

"a key that is cut through an emoji is refused", in `client.test.ts`, shows it. It costs a scan of each key.
