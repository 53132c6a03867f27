# An Express touch undid a login, and logins ended early

**Found by** independent models testing the Express store.

| how it showed | cause | fix |
| --- | --- | --- |
| With `rolling`, a request that only read undid an overlapping login, 100 times of 100. | A touch read the data and wrote all of it again. | It changes only the TTL. |
| A login ended at 30 days, though its `maxAge` had been raised past that. | Nothing changed the live key after the login. | A save that raises the age extends that key's TTL, which loses to a logout. |
| A login ended at its old age if `maxAge` was raised after `save`. | express-session does not save again for a change of the cookie. | The middleware does, before the response ends. |
| A login outlived a `lifeMs` that the site had set. | The cookie's age counted if it was more. | That holds only for the default. |

| a touch as | verdict |
| --- | --- |
| A decision | Every request would go to the home, and fail in a cut. |
| A write of a third key, whose TTL stands for the session's | The data would have to stay for the whole 30 days. |
| **A plain `PEXPIRE`** | Chosen. It stays in the region, and never applies to a newer value. |

Servers run a connection's plain commands in order, so the client gives that one a connection of its own. A touch still writes the data if its handler has changed the cookie's age.

**Cost.** One more connection to each server that a rolling site uses. A touch is no longer a read and a write of the whole session.

**Tests.** `logins.test.ts`. `stock.test.ts` and `test_django_stock.py` also give seeded random requests to each framework's own store and to ours, one request at a time. With 128 and 300 seeds they found no difference. They leave out what express-session's store does by touching a cookie that is not rolling.
