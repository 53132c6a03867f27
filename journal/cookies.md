# A browser's token in cookies

## The problem

Each request from a browser began a new session, so 40 of 40 that came at once missed the write of the one before, even on the same server. With cookies, 0 of 40 do. Options below were judged and not built, unless they say so.

## Which cookie

A browser keeps the last cookie that it gets of a name.

| option | verdict |
| --- | --- |
| One name | A slow read that began before a write replaces the write's token. Pages do that all the time. |
| Set it only after a write | A quote that was read must not go back either. |
| A new name for each response, for 60 s | Loses nothing, but a hundred parallel requests overflow a proxy's limit on headers, and lock the user out. |
| One name for safe methods, and one of eight for the others | Built first. Two writing requests in flight together picked the same name one time in eight, and the next request missed a write. |
| One name for 60 s, and for a request that may write also a new name, for 5 s | Built second. A slow response replaced the shared cookie, the write's own ended 5 s later, and a region that was that far behind missed the write. |
| **A new name for 60 s for a request that may write or asks for a page, and one name for other reads** | Chosen. Such a response removes the new names that came with its request, so there are usually two cookies. |
| Cookies named by a token that is rounded up, so that equal names mean equal tokens | Bounded and lossless, but a rounded token asks for times that a region behind a cut never sent. Every browser would be refused in a partition. |

Servers that share no state cannot both bound the number of cookies and lose no token. For writes we chose the failure that is loud. A cookie takes 100 to 200 bytes, so 40 to 80 writing requests in flight together fill the 8 KB that many proxies allow, and requests are then refused for up to 60 s. The conformance story sends 60, and reads them all in another region.

A page is told by `Accept: text/html`, since `Sec-Fetch-Mode` is not sent over plain HTTP. Pages come a few at a time, and some write on a `GET`, as a login's callback does.

The reads of scripts and images are different: an ordinary page sends enough of them to lock its user out. They keep the shared name, so of those that overlap, only the last one's token is kept. They can replace no write's token.

A response that a shared cache may keep gets no cookie.

## Forgery

Entry points already took a token in a header from anyone, and [servers treat its times as claims](forged-tokens.md). So a cookie needs no signature, which would need a secret on every server. It opens no other route, and a damaged one is ignored.

For that, Node.js and Python now check a token's checksum, as Go did. It also turns the token `garbage` from a 500 into a 400. XXH64 is written out in both, since its libraries are compiled. A token takes 9 µs in Python and 4 µs in Node.js. Only the middleware checks, so `merge` costs what it did.

## Never stuck

A session that began before a loss gets `LOST` from the lost shards for good. We expected a short `Max-Age` to cure that. It does not: other shards still answer, and each answer renews the cookie.

| option | verdict |
| --- | --- |
| A fixed life from the session's start | An active user misses a write at each end. |
| Remove it after any 5xx | Drops the token in a partition, when it matters most, and misses a `LOST` that the application answers with 200. |
| A header that says so | Every transport and proxy would have to carry it. |
| **Join the word `broken` to the response's token** | Chosen. Every carrier already takes it back to the entry point, which removes the cookies. |

A caller with the old Go client takes that word for a damaged token. Its call then fails, as the callee's had. A `LOST` after a response has begun cannot remove a cookie; the next early one does, or a minute without a request.
