# Copies of large writes went back to a silent server

- About: a busy server ranked with a dead one
- State: fixed
- Commit: 4a375be6

**Found by** CI: the story "large writes leave a silent server" failed once for Node.js, with `UNAVAILABLE` after 5 s.

**Cause.** In Node.js and Python, a server that has fallen silent rests for up to a second, even if it answers again at once. So one late answer from the sound server ranked it no higher than the dead one, which was listed first. Copies then went back to the dead one. Each used up half a second of [the ration](copies-of-large-writes.md), and ten of them the whole timeout. The Go client copies only to servers that are up.

**Fix.** Within a region, a call turns last to a server that it has tried, and that is still down.

**Test.** The story "large writes leave a silent server for a busy one". It failed in 9 of 9 runs of those clients before the fix, and in none of 18 after it.

**Cost.** None is known. With no other server, a copy still goes to the same one on a new connection.
