# A stand-in that was not secure

- About: a token took a stamp that no disk had, and was refused after a loss of power
- State: fixed
- Test: `TestAReadWaitsUntilItsStandInIsSecure`

Seed 2973 failed at e6e3f2f5: a token got `TRYAGAIN` from a cluster that had been healed for over a second. The code at fault was the same in a58caa59.

**Cause.** A read may show another region's write whose stamp lies beyond its view. The replica then commits that version again in its own name, as a stand-in, and the token takes the stand-in's stamp. A reply that shows a write of its own region is held until that is on three replicas or on disk. But the read was judged by the original, which was of another region. So it left as soon as one peer had the stand-in.

In that seed the nodes had `sync = "always"`, and lost power 4 ms later. The peer had stamped the stand-in late, and no disk had that stamp. It then lay in the region's outage, so the token was refused.

**Fix.** The stand-in counts as shown. Such a read now also waits for the third replica or for a sync, as a read of any new local write does.

The seed passes, but its timing has changed too. The test fails without the fix.
