# One connection turned every new session away

- About: one backlog that passed for overload
- State: fixed
- Commit: aeef041c
- Test: `TestOnlyAStreamOfSessionsCountsItsBacklog`, `TestASlowReaderOverloadsNobody`

Found by an independent test of overload, by a model.

## How it showed

- One client took its pipelined replies at 1,900 a second. The node used a tenth of a core, and turned away 90% of other clients' new sessions.
- After a spike of 4 s, a job that had been harmless before it kept the gate shut for as long as it ran.

## The cause

The gate took a third of the time since a socket was last empty for the wait of each of its calls. A job never lets its socket empty, so that grew without limit. Time spent paused by the client's own unread replies counted too.

## The fix

Neither wait is one that turning sessions away would shorten, so neither counts. A connection that is behind with reading tells the gate nothing. A socket's backlog counts only while its reads bring sessions' first calls, as those of a service at an entry point do.

A cap on the guess would not do: a job's calls really do wait over 50 ms in its socket.

## Tests

`TestOnlyAStreamOfSessionsCountsItsBacklog` and `TestASlowReaderOverloadsNobody`.

## Cost

The sockets of services behind an entry point no longer count toward overload. Their calls' waits inside the node still do.
