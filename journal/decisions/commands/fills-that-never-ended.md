# Fills that never ended

- About: slow loads that cancelled each other
- State: current
- Commit: fdaf8954
- Test: `TestRacingFillsEndWithARowCached`, `TestFillsOfASlowRegionAndAQuickOneSoonEnd`

With three regions and a slow loader whose bytes varied, a key was never cached: 1,093 loads for 1,140 calls. By our reading, each cancelled fill ended the next load's lease, regions sat out at different moments, and after 5 s every waiter filled.

Treating equal revisions as equal rows would not help `GetOrLoad`. Refusing later fills could keep sessions marked for ever. Neither was built. Instead there is one load at a time after a clash, and a caller that gets no turn falls back.

## Loads of over 5 s

Those lost their lease, so an 8 s loader still ran 181 times for one key. A holder now renews, and others wait, for up to a minute. That is a ticket's life, so nothing slower could be cached, and without such a bound the callers of a slower loader would queue for ever. A caller's own deadline ends its wait sooner, with an error. The cost is that a loader which hangs holds up its key's callers for that minute.

The first fix had a region wait from the lower region's fill. But that region loads again only once its fill is cancelled, which can be a whole load later. If the regions began at different moments, their loads went on overlapping. The wait now counts from the last fill of the clash. Only regions that took part in it are waited for, or two that waited for an idle third would begin together. `TestRacingFillsEndWithARowCached` staggers three regions, and with 8 s loaders ends after 5 loads. Under the first rule it had made 10, and no row was cached.

A replica can time only the fill that it shows, so it allows the lower region twice that and a second. A region that is slower still is overtaken again. With loads of 4 s and 200 ms, and the quick region beginning 2.9 s late, the simulator made 15 loads in 41 s. We built a wait that also goes by the gap between a region's last two fills. That ended after 5 loads. But for a key that loads in 10 ms and is deleted every 6 s, callers then waited 26 s after a clash, where they had waited 1 s. A replica cannot tell that gap from a slow load, so it was not kept. `TestFillsOfASlowRegionAndAQuickOneSoonEnd` is expected to fail.

With its cores stalled, a Python holder of a 6 s load lost its 500 ms lease again and again, and 20 callers made 7 loads. A renewal now lasts as long as the lease has been held, from 500 ms to 2 s. An option for the term would have helped only those who set it.
