# Nobody could log out of Django while the cache was full

- About: a logout that `OOM` stopped
- State: fixed
- Commit: 593c34ac

**Found by** reading, and then shown by a second independent test of the clients, by a model.

A logout stored its mark before it deleted the session, and `OOM` ended it there. The session is now deleted whatever becomes of the mark, and `OOM` for the mark is no failure. The mark keeps a concurrent save from undoing the logout; a full cache refuses that save too, unless room appears in the moment between them.

`test_full_cache_lets_a_user_log_out` shows it. It costs nothing.
