# A deleted row came back after "no row"

**Found by** independent tests of the Go client, and of the Node.js and Python clients, each by a model.

## How it showed

A read-through told a session that a row did not exist. Its next one gave the deleted row: from before a fallback, or from another caller's slower load. The cache's delete had yet to come.

## Cause

A loaded row leaves a fill or a mark in the token. A missing row left nothing.

## Fix

When the primary lacks a key, all three clients mark the token as a fallback does, but count none. A loader of one row says "no row" by an error of the application's own, which the client cannot tell from others, so any error of a load of one key marks it.

Deleting the key instead would make racing fills lose, but the session's next load could still take the row from a standby, and a user that may only read cannot delete. The error of a loader of several keys marks nothing: it reports missing rows by leaving them out, and an outage of the database should not turn sessions away from the cache.

## Test

The story "a row that the database lacked does not come back". The story of a page goes on in another session after its missing row, since it counts the commands of an unmarked one.

## Cost

A mark is one of 64 bits. A marked session reads through one key at a time, and for a minute takes the keys that share a marked bit from the primary. After a page with a hundred missing rows, that is most keys.

An independent test of this fix, by a model, measured that: a page of 200 keys, half of them missing, loaded 92 of its 100 cached rows from the primary at every call, since each absence dates all the marks anew. Leaving the date alone would be wrong, as a row that was filled after it may have been deleted since. The way out is to record the absence in the cache, as a fill with no value, and keep the mark for fallbacks. That is not built.
