# Clients that were closed as stalled, and were not

- About: busy pipelines and slow readers
- State: fixed
- Commit: 62c97fe3
- Test: `TestTheNodesOwnWorkIsNoStall`, `TestASlowReaderIsSeenToMove`

Found by an independent test of commands and limits, by a model.

## How it showed

- A pipeline of 400 far `EXPIRE`s got 53 replies and a hang-up. All 400 were made.
- A client that read a large reply steadily at 20 KB a second was closed after 30 s.

## The cause

The watch took 30 s inside one piece of input for a client that does not finish its command, and replies were held back until the piece was done. It judged readers by what the system had taken, which stands still until a third of a send buffer of megabytes is free.

## The fix

Time in which the node has input in hand is never the client's. Counting each command at once would not have covered one long `EXEC`. Replies are held back for 10 ms at most. A reader's progress includes what its system has acknowledged.

## Tests

`TestTheNodesOwnWorkIsNoStall` and `TestASlowReaderIsSeenToMove`.

## Cost

A piece of plain commands that takes over 10 ms writes once for each run, not once in all. Not timed. Other systems than Linux do not tell what was acknowledged, and judge readers as before.
