# A sync is not silence

- About: a needless fallback after a stream
- State: current
- Commit: 4f7859ca

After a read from a stream, a session's next call begins with `WP.SYNC`, a round trip to the sender's region. All three clients counted that against the 300 ms after which a read-through call falls back. Such a call then gave the loader's row although its session's `Set` was cached, and the fallback broke off the session's own stream. Go also retried a refused sync for 5 s before it fell back.

| option | verdict, by reasoning |
| --- | --- |
| A longer wait after a stream | Any figure is too short for some link, and too long for an outage. |
| The sync as an ordinary call | A dead cache or a cut then holds up each read for 5 s. |
| Ask the server something that needs no other, and then sync | Chosen. |

So the call first sends `WP.MERGE new`, which has the 300 ms. The sync then has the client's whole timeout, but gives up on refusals as a read does. That adds one local round trip to a far one. A cache that dies between the two still costs that one call its timeout.

The story "a slow sync sends no call to the database, and a refused one does" tries every client, and `TestASyncPutsOffOnlyTheFallbackThatItsOwnTripWouldCause` times Go's on a fake clock.
