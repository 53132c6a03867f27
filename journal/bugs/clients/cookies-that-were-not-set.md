# A browser got no cookie, or sent none

- About: `sendFile`, exceptions and another site's POST
- State: fixed
- Commit: 518da3b1

**Found by** an independent test of the Node.js and Python clients, by a model.

All three clients had the first two mistakes.

| how it showed | cause | fix |
| --- | --- | --- |
| After a POST that answered with Express's `sendFile`, 20 stale reads of 20 | Express says `public, max-age=0` by itself, and any `public` turned cookies off. | Only a response that a CDN may reuse without asking goes without: to `GET` or `HEAD`, with a life above zero, and not `private`, `no-store` or `no-cache`. |
| Back from a bank by POST, Chromium confirmed a replaced seat | Cookies were `SameSite=Lax`. | They are `SameSite=None; Secure` if the request has `Sec-Fetch-Site`. |
| Python gave no cookie after an uncaught exception | It answered in the server's place only for a caller with a token, or to remove cookies. | It does so whenever it has a cookie to give. |

`None` needs `Secure`, which a site on plain HTTP cannot set, and behind a balancer the middleware cannot see the scheme. But browsers send `Sec-Fetch-Site` only to HTTPS and localhost. The Lax cookie is set first, under the same name, for any that refuses `Secure` on localhost. Only Chromium was run. A site on plain HTTP still has no cookie in such a POST.

The story "a browser keeps its token through another site's POST", each client's test of shared responses, and `test_crash_gives_a_browser_its_cookie` show them. A response has one more `Set-Cookie`. The cookie now comes with other sites' requests, but it is no credential.
