# A node that was cut off skipped a browser's stream

- About: a node that took a healthy region for silent
- State: fixed
- Commit: 2c745364
- Test: `TestANodeThatIsCutOffItselfSkipsNoCookiesMark`

**Found by** an independent model testing the Go client.

**How it showed.** One node lost its links to all others, while clients still reached it. After a minute, a browser's pages were older than its event stream, with no error.

**Cause.** A cookie's mark lapses once its region has been silent for 60 s. The node judged that by what it had heard itself, so it took a healthy region for a silent one, and answered `WP.SYNC` without asking it.

**Fix.** The minute counts only from when the node was last cut off from its own region. That also covers the moment after a healing, when it hears its neighbours but has yet to catch up.

**Tried first:** to measure the silence against the cut's entry for the node's own region. The cut has no such entry.

**Cost.** If the other region is silent too, that node refuses such a browser for up to a minute after it rejoins, and clients go to its neighbours.

**Test.** `TestANodeThatIsCutOffItselfSkipsNoCookiesMark`.
