# A write under gevent spun for as long as its server was paused

- About: a write that spun under gevent
- State: fixed
- Commit: 0b098e58

**Found by** a second independent test of the clients, by a model: with gevent and TLS, a write of 1 MB to a paused node took the whole processor, and no other greenlet ran.

gevent's TLS socket returns zero when it is full, where Python's raises. `Client` sent again until it raised. It now stops at zero too, and polls. `test_socket_that_takes_nothing_is_not_spun_on` shows it. It costs nothing.
