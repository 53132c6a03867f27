# An outage during a page left a token of 35 KB

- About: a token of 35 KB
- State: fixed
- Commit: 593c34ac

**Found by** an independent test of the Node.js and Python clients, by a model.

Each key's reply in a page has a token, and in Node.js and Python only a server merges them. When the cache fell silent after the fills, the call fell back as promised, but the response's header was too long for its caller.

A page's parallel commands now count for the session only once their tokens are merged. If that fails, they all count as failed, as a batch does in Go: the rows come from the primary, and the token gains one mark. Merging in the clients would also bound the token of an application's own parallel calls in an outage, but it would put the whole format of tokens into two more languages.

The story "an outage during a page leaves the token short" shows it. Rows that were cached just before the outage are loaded once more.
