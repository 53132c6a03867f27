# Overload turned bookings away at their Django session's save

- About: bookings turned away at their save
- State: fixed
- Commit: 593c34ac

**Found by** a second independent test of the clients, by a model: 117 of 820 bookings that had made all their writes failed with `BUSY new sessions`.

The session engine wrote with the token `new`, which overload takes for the start of a task. It now gets its first token from `WP.MERGE`, which is never turned away. `test_session_is_not_saved_as_a_task_that_overload_turns_away` shows it. Each of the engine's writes takes one more round trip.
