# Servers stamp messages

- About: why a server dates each message
- State: current
- Commit: f0b2e618

A message's write must be the same in every delivery, so its version is fixed when it is sent. Senders used their own clocks for that. A message from a fast clock then undid its sender's next write, and a callee whose clock lagged by 16 ms lost its write in the same way.

| option | outcome |
| --- | --- |
| Use the queue's timestamp. | It is coarse, and from another clock. Messages shared IDs, so each key had to remember the steps that it had replaced. |
| Have the client stamp by the slowest cluster clock that it knows, count its messages, and wait before its next write. | Forks and callees knew nothing of the stamp, and began the count again. |
| Have a server issue the stamp, and move the sender's token up to it. | Chosen. The token carries the order to everyone who follows. It costs one local call for each message, and no write. |

`WP.STAMP` moves the token's time on by at least a microsecond, and dates the message one above that. An ordinary write lies at least two above its token.

The token stops just short of the message's time on purpose. A worker whose token has reached that time counts as knowing of later writes, and gets `STALE` for them. One that has only the message's token loses to them quietly, as any concurrent write does.

The queue's timestamp used to order two messages that were sent with the same headers. They now count as one message, and a write of one that loses to the other's at the same step gets `STALE`.

The simulator checks that every write and stamp lies above the stamps in its past. It found a token that did not move in its 12th schedule, and stamps that did not advance in its 30th.
