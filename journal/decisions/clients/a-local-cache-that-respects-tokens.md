# A local cache that respects tokens, in Go alone

- About: copies in the process that keep promise 2, what they gain, and why the other clients have none
- State: current
- Test: `TestLocalCopiesAreNeverBehindASession`

A cache in the process gave 19 old fares in 20 despite the token, with Spring's `@Cacheable`. Yet rueidis's local cache on Valkey read 17 to 39 times as fast as the Go client. [The feed's](../protocol/one-feed-of-changes.md) cursor is what joins the two: a copy that has had no event is its key's state at the cursor's view.

## The rules

- **A session is served if the cursor covers it.** As at a server, its last five writes of other keys in this region need no cover. Without that, no session could be served for about 20 ms after any write.
- **A copy is served only once the cursor covers the copy too.** One read needs no such rule. But it makes all copies one snapshot, for `MGet`, and lets a value and its deadline come from two commands.
- **A copy is read by a session of its own,** whose token covers every event so far. The caller's read cannot be kept: its token may be older than an event that has passed, and has that session's past, which others would inherit.
- **A key is copied at its second miss,** so that a key which is read once costs no second read.
- **Deadlines are the client's to judge.** An `expired` event may trail by half a second.

Read-through calls do not use copies. They would need the rules for hints, groups and bypasses a second time.

## Figures

They are being measured.
