# `AsyncClient` after a fork gave other keys' values

- About: a connection shared with the parent
- State: fixed
- Commit: 0b098e58

**Found by** a second independent test of the clients, by a model, with a Celery prefork worker that made one call at import and kept its event loop.

The children shared their parent's connection, and read each other's replies. `Client` checked a connection's process, and `AsyncClient` only its loop. The check is now the connection's own, for both. An inherited connection takes no command, and also refuses the loop a buffer, since a child that only ran its loop would steal the parent's replies.

`test_forked_async_client_leaves_its_parents_connection_alone` shows it. It costs a `getpid` for each send and read.
