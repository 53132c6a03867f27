# What a user could learn of keys that it may not read

- About: guesses at values, and counts of keys
- State: fixed
- Commit: 0365ad36
- Test: `TestAUserLearnsNothingOfKeysThatItMayNotRead`

Both were leads from an independent reading of the guards, by a model. An independent test of the operator's tools saw the second.

- `WP.FILL ... PREFIX p` replaces a value only if it lacks that prefix, and its reply says which happened. A user who may only write could confirm a guess at a value. `PREFIX` now needs the grant to read, too.
- `INFO` gave the number of keys to users who are denied `DBSIZE`. They now get none. The metrics user still does, since exporters need it.

`TestAUserLearnsNothingOfKeysThatItMayNotRead` shows both. The cost is that warming a group's rows needs the grant to read them.

The same test of tools noted that `WaypointRefusing` left out the three errors of a node that is cut off. It counts them now, and the alerts' own test has the case.
