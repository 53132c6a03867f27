# A full cache gave the standby's row

- About: a fallback that skipped the primary
- State: fixed
- Commit: dea40109

**Found by** independent tests of the Go client, and of the Node.js and Python clients, each by a model.

A fallback promises the primary's row. When a fill got `OOM`, all three clients returned the row that they had loaded, which could be a standby's: they took `OOM` for a verdict on the row. It now counts with the other refusals that judge nothing, so the row is loaded again from the primary.

The story "a full cache gives the primary's row" shows it. While the cache is full, a miss costs a query of the primary as well as one of the standby.
