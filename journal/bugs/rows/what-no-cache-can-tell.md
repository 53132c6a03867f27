# Three limits that rest on what a cache cannot know

- About: far standbys, unstamped messages, and keys that share a fallback's bit
- State: open
- Commit: b0fc2819

Each was listed by reading, and then shown on real processes by a model. None is fixed.

| script in `test/known/scripts` | why it stays |
| --- | --- |
| `standby_over_a_minute_behind.py`: a row of revision 1 is cached over a minute after the delete of revision 2. | To refuse it, the cache must remember every deleted key for as long as any standby may lag, which has no bound. Once it has forgotten, the miss and the fill are those of a key that never changed. Only reading every row from the primary is right in both, and a loader can choose that. |
| `unstamped_message_from_a_fast_clock.py`: a message beats its sender's next write. | Once its time has come, it is the same command as a message that was sent after that write with the same token, which must win. The stamp is what tells them apart. |
| `fallback_replaces_another_keys_set.py`: after a fallback, a load replaces a `Set` of a key that shares its bit. | A bounded token cannot list every key that a session fell back on, so some other key must look like one of them, and be loaded. If that fill were not to replace the value, it would still have to dispute it, or the session could be given the older one next. The next load by anyone would then replace it. The row is the primary's and is newer than the `Set`, so only a value that exists in the cache alone is lost. |
