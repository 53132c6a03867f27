# Fills that never ended

With three regions and a slow loader whose bytes varied, a key was never cached: 1,093 loads for 1,140 calls. By our reading, each cancelled fill ended the next load's lease, regions sat out at different moments, and after 5 s every waiter filled.

Treating equal revisions as equal rows would not help `GetOrLoad`. Refusing later fills could keep sessions marked for ever. Neither was built. Instead there is one load at a time after a clash, and a caller that gets no turn falls back. Loads of over 5 s lose their lease, and can still overlap.
