# A needless LOST after many crashes

- About: one schedule of about 30,000 gives LOST to a session although no acknowledged write was destroyed
- State: open
- Commit: ea906cb0

`simulate -seed 505534` fails so at that commit. It has one region of four nodes, with `sync = "always"`. Within 60 ms all of them crash three times, one loses power and starts with an empty journal, and another is drained. After the healing, a token from before those faults gets `LOST` at shard 0, which says that a restore or a retirement destroyed its past.

No replica yields in it, and no floor trails. The cause was not traced.
