# A removed user went on writing

- About: a removed user that went on writing
- State: fixed
- Commit: 62c97fe3
- Test: `TestARemovedUsersInputRunsNoFurther`

Found by an independent test of guards and limits, by a model.

## How it showed

A client that streamed a pipeline faster than the node took it was still writing 12 s after `user remove`.

## The cause

`Abort` only closed the socket, and Go closes it once the reader leaves its system call. A reader that never found the socket empty never left. The closings for a stall, or for no password, had the same flaw.

## The fix

`Abort` sets a flag, which the reader checks before each read and the connection before each command. A failed write still lets the input that has arrived run, as before.

Setting the connection's user to nil was the first idea. A listing under way reads the user at each step, and would have panicked.

## Tests

`TestARemovedUsersInputRunsNoFurther`.

## Cost

One atomic load for each command.
