# A retirement called a healthy region down

- About: advice to give `--gone` for a healthy region
- State: fixed
- Commit: d90b3dc5
- Test: `TestAStoppingNodeCallsNoRegionSilent`

**Found by** an independent model testing the operator's tools, on real processes.

**How it showed.** The node at `--addr` was restarted while `region retire` waited for another region. The command failed, said that this region had groups that do not serve, and advised `--gone`.

**Cause.** A stopping node ends its calls to other nodes before it closes its HTTP port. A survey in between found nobody, and gave that as a good answer. Every command that surveys could be misled so.

**Fix.** Such a survey is an error, which commands already retry.

**Cost.** None.

**Test.** `TestAStoppingNodeCallsNoRegionSilent`.
