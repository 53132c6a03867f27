# A retirement was reported before it was saved

- About: a retired region that came back
- State: fixed
- Commit: 1f99edf5
- Test: `TestARetirementOutlastsAKillOfEveryNode`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `region retire` said that it had succeeded, and every other node was killed within 0.1 s. After their start the region was a member again.

**Cause.** Other regions' states are saved 200 ms late, and a retirement is one of those.

**Fix.** The node that retires a region saves that before it answers.

**Test.** `TestARetirementOutlastsAKillOfEveryNode`.

**Cost.** The command waits for one sync.
