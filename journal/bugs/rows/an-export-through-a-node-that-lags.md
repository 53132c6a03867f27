# An export through a node that had just woken lacked recent keys

- About: a backup without another region's last writes
- State: replaced by [one-token-for-an-export](one-token-for-an-export.md)
- Commit: 6df116be

**Found by** an independent check of the promises, by a model.

**How it showed.** A node was paused for just over a second, while another region wrote 24 keys, which its peers showed. An export that began as it woke had 12 to 22 of them, and a date after those writes.

**Cause.** A plain read does not wait for other regions' writes, and a replica serves while it is somewhat behind its region's cut. The export's date came from the cut alone.

**Fix.** An export first waits up to 2 s for every node that answers to have received what the region showed. Its date is no later than any serving replica's watermark. And it reads through a node only once that reports that its replicas have reached the date.

**Wrong guesses.** Waiting for each node's floor changed nothing: the woken node's floor was already fresh, and only its replicas lagged.

**What is left.** In a region of over three nodes, a read may be forwarded to a node that was silent at the start, just as that wakes. `TestAScanThatIsForwardedToAWakingNodeHasWhatItsRegionShowed` shows that in the simulator, as an expected failure; the command itself has not been seen to meet it. Closing that needs a token on `SCAN` and `WP.EXPORT`. If a serving replica lags for over 2 s, the file may lack its last moments, and is dated before them.

**Tests.** `TestAnExportWaitsAWhileForANodeThatLags` and `TestAnExportReadsNoNodeThatIsBehindItsDate`.

**Cost.** Up to 2 s at the start. An export uses only nodes whose HTTP port it reaches.
