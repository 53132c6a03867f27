# Streams and messages that failed for no need

- About: five needless failures of streams and messages
- State: fixed
- Commit: 76c9ab4e
- Test: `TestAnotherClustersOutageEndsNoStreamAndVoidsNoStamp`, `TestStreamsGoOnWithoutTheNearestRegion`

**Found by** independent models testing the clients, and by a reading of the code.

| how it showed | cause | fix |
| --- | --- | --- |
| With several clusters, an outage of one aborted the streams of sessions that used only another. | Every cluster had to pin. | Only those in which the session has gained something do. |
| It also left their messages with no stamp. | One failure dropped every stamp. | The message keeps the stamps that it got. A client's own method still fails without its own cluster's. |
| A Go service's streams were aborted once its nearest region had been retired. | It kept that region's mark, and pinned nowhere else. | While no server of its region can be reached, it takes the mark of one that answers, and a pin may go to another region. |
| A gRPC caller was not told that its stream had failed. | gRPC ends a handler's `Recv` only with the call. | In a stream that goes both ways, `Recv` also returns when a reply is refused. |
| A gRPC relay with no client aborted every stream whose callee wrote in it. | The callee's trailer was merged ahead of the messages that were yet to be read. | It is merged after them. |

To end the gRPC call at once would have taken a private method, and left the handler's last cache calls out of its trailer.

**Cost.** Each `Recv` of such a stream starts a goroutine; this was not timed. A message still waits for a cluster that is down, for a share of a second in Go's `Inject`, and otherwise for the client's timeout.

**Tests.** `TestAnotherClustersOutageEndsNoStreamAndVoidsNoStamp` and its like in `test_clusters.py` and `marks.test.ts`, `TestStreamsGoOnWithoutTheNearestRegion`, and the last two tests of `wpgrpc/replies_test.go`.
