# Logins that vanished, and logouts that were undone

- About: five faults of the Express and Django stores
- State: fixed
- Commit: cca5000c

**Found by** an independent model testing the Express store and the Django session engine.

| how it showed | cause | fix |
| --- | --- | --- |
| A Django logout in a cut-off region deleted nothing, and the other region's saves brought the login back. | `load` forgot a key that it did not find, and a delete was skipped if the key was not seen. The Express store had the first fault too. | A logout always deletes the session that its cookie named. |
| An Express login with `cookie.expires = false` deleted its own session. | `maxAge` was then `false`, which passed for an age that had run out. | An age that is no number means the store's whole life. |
| An Express session ended while its cookie was good, after `req.session.save()`. | The TTL was the time that the old cookie had left, and express-session then renewed the cookie. | The TTL is the cookie's whole age. |
| A long poll logged the user in again after a logout. | The session had expired, so the logout came with no cookie. The poll's `touch` was a full save. | A save or a touch first reads the session, and writes nothing if it has ended. A touch keeps the data that it finds. |
| After a logout or a second login that answered with a file, another region had the old state. | The early save noticed only changed data, and not a removed session or a new ID. | It notices both, however the session was removed. |

**Cost.** An Express save of an existing session makes one more read. A request that outlasts its session's `maxAge` loses its changes, where express-session's own store would bring the session back. A Django logout makes two deletes even for a session that is not there.

An independent model later found that such a Django logout lost to the login if the other side's clocks were ahead by more than the time between them. With no token, only clocks order the two. So a logout that sees no session also writes a mark of its end, which lasts twice `SESSION_COOKIE_AGE`. That costs each logout one more read. A session with a longer age of its own could still outlast the mark. `test_logout_ends_a_session_that_it_does_not_see_whatever_the_clocks_say` shows it.

That touch [undid saves](../recovery/a-touch-that-undid-a-login.md), and was replaced.

**Tests.** `logins.test.ts`, and `test_logout_ends_a_session_that_its_region_does_not_see`.
