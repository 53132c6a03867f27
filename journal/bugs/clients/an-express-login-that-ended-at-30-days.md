# An Express login ended at 30 days

- About: a longer life that was not stored
- State: fixed
- Commit: f936cd6d

**Found by** an independent model testing the Express store.

**How it showed.** A login's `maxAge` was raised past 30 days while its key's home was out of reach. It ended at 30 days all the same.

**Cause.** Only a decision may lengthen the login's "live" key, since a write could undo a logout. That decision was tried once.

| option | verdict |
| --- | --- |
| Give every live key a browser's longest life | A site would keep 13 times as many keys of ended logins. |
| Retry in the process | A restart loses it. |
| **Note the longer life in a key beside the data, until some request has made the decision** | Chosen. The note is read with the session, so it costs no trip. |

**Cost.** The longer life counts from the request that reaches the home. Until then, each request of that login tries again, and warns.

**What is left.** A user who makes no request from the end of the outage to the 30th day is still logged out.

**Test.** "a later request lengthens a login whose home was out of reach", in `logins.test.ts`.
