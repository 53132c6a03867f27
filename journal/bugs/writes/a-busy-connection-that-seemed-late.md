# A busy connection's prompt writes were refused

- About: prompt writes that were refused for having waited
- State: fixed
- Commit: b69c7536
- Test: `TestAPromptWriteOnABusyConnectionIsNotTakenForALateOne`

**Found by** an independent test of the fixes to messages and plain writes, by a model. The last release did not have it.

**How it showed.** A connection always had 1,000 reads under way. Of 40 `SET`s of a key that another client also wrote, 18 were refused for having waited, though each was answered within 20 ms.

**Cause.** [The time behind reads](a-plain-write-behind-slow-reads.md) was added up until the socket was found empty, which it never was.

**Fix.** The connection counts the bytes that have arrived. Once those are used, the rest has waited no longer than since that count.

**Test.** `TestAPromptWriteOnABusyConnectionIsNotTakenForALateOne`.

**Cost.** One system call, at most, for each read that leaves input in the socket. The wait is still an upper bound, of up to about twice the true one.
