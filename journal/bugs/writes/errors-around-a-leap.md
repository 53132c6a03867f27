# Final errors from a node that had yet to follow a leap

- About: final errors from a node whose time was behind
- State: open
- Commit: 68c3b9b7
- Test: `TestANodeThatHasYetToFollowALeapBlamesNoTicket`, `TestWrongClocks`, `TestANodeThatHasYetToFollowALeapBlamesNoToken`

**Found by** the simulator, and [left open](../../decisions/checking/a-million-schedules.md#open).

**How it showed.** Cluster time leapt to the wall clocks. A node that had not heard so answered a good token with `BADTOKEN`, which ends a session, or a good ticket with `BADID`.

**Cause.** A node doubted its own time only if its wall clock had just stepped. But the leap comes when the last wall clock joins the others, so this node's may have been ahead for long.

**Fix.** A time that the node's own wall clock has reached, while that leads cluster time, gets `TRYAGAIN`: in a miss's ticket or a message's ID. An ordinary ID still gets `BADID`, which clients answer by reading the time again.

**Test.** `TestANodeThatHasYetToFollowALeapBlamesNoTicket`.

**Taken back.** Tokens were treated so too. One node with a wrong wall clock then answered a far-future token with `TRYAGAIN` for good, and `TestWrongClocks` failed.

**The fix for tokens.** Such a call is held, and the node pings its neighbours. An answer either brings the leap, and the call is served, or shows that there was none, and it gets its final error. With no answer it gets `TRYAGAIN`. That costs a bad token one round trip in the region, at a node whose wall clock is fast. `TestANodeThatHasYetToFollowALeapBlamesNoToken` fails without it, and `TestOneFastWallClockExcusesNoTokenFromTheFuture` guards against the first attempt.

**Two late nodes.** One that had not heard either still answered for the other, and a good token got `BADTOKEN`. An answer now rules a leap out only if its sender's wall clock is not ahead. `TestTwoNodesThatHaveYetToFollowALeapBlameNoToken` was an expected failure, and passes. The cost: if every wall clock of a region is fast, a forged token from before their time gets `TRYAGAIN` there, in place of `BADTOKEN`.

**Left.** A node whose wall clock took no part in the leap can still give the final errors until it hears. By reading, so can a merge of tokens, which is never held.

## A late fill that was rightly stale

Seed 9000369719 at 658cfb8 was listed with these, for `STALE` to a late copy of an acknowledged bulk fill. Its trace shows an `EXPIRE` that ended the value between the two copies. To make the second would have undone that, so the answer was right. The simulator's check had left out changes of TTL, and now counts them.
