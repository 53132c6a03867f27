# An Express touch undid a login, and logins ended early

- About: four faults of the Express store
- State: fixed
- Commit: a3c4812d

**Found by** independent models testing the Express store.

| how it showed | cause | fix |
| --- | --- | --- |
| With `rolling`, a request that only read undid an overlapping login, 100 times of 100. | A touch read the data and wrote all of it again. | It writes a copy, in a key of its own. |
| A login ended at 30 days, though its `maxAge` had been raised past that. | Nothing changed the live key after the login. | A save that raises the age extends that key's TTL by a decision. A logout beats that: on real nodes it did after a cut of 66 s, from either side of the extension. No response waits for it, and if it fails, the process gets a warning and the login still ends at 30 days. |
| A login ended at its old age if `maxAge` was raised after `save`. | express-session does not save again for a change of the cookie. | The middleware does, before the response ends. |
| A login outlived a `lifeMs` that the site had set. | The cookie's age counted if it was more. | That holds only for the default. |

| a touch as | verdict |
| --- | --- |
| A decision | Every request would go to the home, and fail in a cut. |
| A write of a third key, whose TTL stands for the session's | The data would have to stay for the whole 30 days. |
| A plain `PEXPIRE` | Built, and undone. Servers run those one at a time on a connection, and do not say that one waits. With sessions in a far scope, an independent model saw pages take 5 s. |
| **A copy of the data, which stands in once that has expired** | Chosen. It is an ordinary write with the token, in the region. |

A touch that missed a save leaves an older copy, which may outlast that save. So each later save, by a rolling route or not, also writes a short name, which lasts as long as the login, and only a copy with that name counts. The session then ends as its last save does. A touch is still a save if its handler has changed the cookie's age.

**Cost.** A rolling session takes up to twice the memory. Any session that is saved again has one more small key for its whole life. Each read asks for four keys, where it asked for two. Processes of 2ca5181a do not read the copy, so beside them a session that is only touched ends a `maxAge` after its last save or their last touch.

**Tests.** `logins.test.ts`. `stock.test.ts` and `test_django_stock.py` also give seeded random requests to each framework's own store and to ours, one request at a time. With 128 and 300 seeds they found no difference. They leave out what express-session's store does by touching a cookie that is not rolling.
