# A drain blamed the dead node

- About: a rebuild in a nearly full region
- State: fixed
- Commit: 996d21a3
- Test: `TestADeadNodesDrainSaysThatItsSuccessorLacksMemory`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A node died in a region at 78% of its memory, and an equal one was started. Some groups stayed at two copies, and `drain` said only that the dead node did not answer.

**Cause.** The planner [gives a node no replica that would fill it](../../decisions/membership/placement.md), and `drain` named a silent holder before it looked at memory.

**Fix.** It names the node that lacks memory first. The runbook says to give the new node more. The planner's rule stays, since a full node gets every region's writers `OOM`.

**Test.** `TestADeadNodesDrainSaysThatItsSuccessorLacksMemory`. It cost nothing.
