# Logs that nobody reads

- About: nodes that their logs' reader blocked or ended
- State: fixed
- Commit: e1becd2e

Go ends a program that writes to a broken pipe on its standard error, even if it inherited an ignored `SIGPIPE`. So once the reader of their logs had gone, one node's crash made its peers log, and ended them too. `SIGHUP` ended a node as well. A reader that only stopped reading blocked whichever goroutine logged next.

Nodes and relays now ignore both signals, and log through a queue of 4,096 lines. When that is full, lines are dropped and counted. A process that is ending waits 2 s for the queue.

Making the descriptor non-blocking was rejected, since other processes share that flag. The cost of the queue is that a panic or `SIGKILL` can lose the lines that still wait in it.
