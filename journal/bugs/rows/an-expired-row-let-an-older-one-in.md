# An expired row let an older one in

- About: joined backups that restored a replaced value
- State: fixed
- Commit: 2cd618c9

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Two backups were joined, newest first, and restored. A key's newer value had reached its deadline by then, and the key came back with its older value and no TTL: 20 keys of 20.

**Cause.** `Warm` sent nothing for an expired row. It chose between a key's rows only within a page, and left the rest to the server, which had not seen the first. So too an expired row of a higher revision left an earlier page's lower one cached. Only the Go client's rows have deadlines.

**Fix.** `Warm` remembers the keys of expired rows, and skips later rows that do not have a higher revision. An expired row with a revision is sent after all others, and ends a lower one. The first try sent it in its place, and the server then refused a later row of a higher revision. Sending every expired row would have needed no memory in the client, but the servers would keep a tombstone for each until the import ended.

**Test.** `TestAnExpiredRowOutranksItsKeysOthers`.

**Cost.** The client keeps the key of each expired row until the call ends.
