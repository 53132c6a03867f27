# Final errors from a node that had yet to follow a leap

**Found by** the simulator, and [left open](a-million-schedules.md#open).

**How it showed.** Cluster time leapt to the wall clocks. A node that had not heard so answered a good token with `BADTOKEN`, which ends a session, or a good ticket with `BADID`.

**Cause.** A node doubted its own time only if its wall clock had just stepped. But the leap comes when the last wall clock joins the others, so this node's may have been ahead for long.

**Fix.** A time that the node's own wall clock has reached, while that leads cluster time, gets `TRYAGAIN`: in a token, a miss's ticket or a message's ID. An ordinary ID still gets `BADID`, which clients answer by reading the time again.

**Test.** `TestANodeThatHasYetToFollowALeapBlamesNoCaller`.

**Cost.** At a node whose wall clock is far ahead, a forged token up to that time is refused with `TRYAGAIN`. A node whose wall clock took no part in the leap can still give the final errors until it hears.

## A late fill that was rightly stale

Seed 9000369719 at 658cfb8 was listed with these, for `STALE` to a late copy of an acknowledged bulk fill. Its trace shows an `EXPIRE` that ended the value between the two copies. To make the second would have undone that, so the answer was right. The simulator's check had left out changes of TTL, and now counts them.
