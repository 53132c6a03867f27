# Many restarts

- About: two lists of 16
- State: fixed
- Commit: 12407706
- Test: `TestACrashLoopOfTwoReplicasEndsNoSession`, `TestAnIdleSessionOutlivesManyRestarts`, `TestOldRestartsVouchOnlyForTheTimesThatTheyGave`

**Found by** an independent check of clients' records, and by a test of the runbook's limits, both by a model.

**How it showed.** With nothing lost, a token under two minutes old got `LOST` after two replicas had crashed about 27 times. So did a token that was idle for ten minutes through 17 restarts.

## The causes

Both are lists of 16.

- A group refuses tokens with a time in one of its outages. Past 16 it joined the oldest two, and so refused the time between them, in which it had served.
- Pings carry the last 16 restarts. A token that named an older one could not be told from one of a history that a backup lacks.

## The fix

A group keeps 1,024 outages. Only those of a whole region count, since another group's uptime explains the rest. The operations on such sets no longer take quadratic time.

Restarts that drop out of the pings' list go to a second one, of 16,384 names with how far the cluster had come. It is journalled, and sent when a link comes up, so a node with an empty disk gets it too. An idle token is judged by it as a recent one is by the first.

**Not chosen:** to forget an outage once its audit has passed, or to trust idle tokens. A restore that nobody could see passes its audit too, and its tokens would then read replaced values.

## What stays

Any bound is reached by a long enough crash loop. Past these, the oldest tokens get `LOST` as before. Restarts that a released version had already forgotten stay forgotten.

## Tests

`TestACrashLoopOfTwoReplicasEndsNoSession`, `TestAnIdleSessionOutlivesManyRestarts`, and `TestOldRestartsVouchOnlyForTheTimesThatTheyGave`.

## Cost

About 10 bytes for each outage of a region in each report to another region, and for each old restart on each new link. Journals have a new kind of frame. Released ones open unchanged.
