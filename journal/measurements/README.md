<!-- Generated by: go test ./test/manual -rewrite -->

# Measurements

24 entries of [the journal](../README.md).

| entry | about | state |
| --- | --- | --- |
| [A booking's calls, traced on sixty machines](a-bookings-calls-traced.md) | every call and wait of typical and slow bookings at the peak, and why roaming made them slower | current |
| [A kill at the peak, on sixty machines](a-kill-at-the-peak-on-sixty-machines.md) | why a machine's death at 4.4 million operations a second aborts bookings, and where nodes spend their time | fixed |
| [A shorter tail on sixty machines](a-shorter-tail-on-sixty-machines.md) | the main job at full size once healthy repairs have ended and starved replicas yield, and where its time goes | open |
| [Breaking the short paths and homes](breaking-the-short-paths-and-homes.md) | an independent model's attempt to make pools, shared reads, images, conversion and homes give a wrong answer | open |
| [Breaking vouches, deadlines and watches](breaking-vouches-deadlines-and-watches.md) | an independent model's attempt to make three-message writes, opaque tokens, shared decisions, watches and moves off a starved node give a wrong answer | current |
| [Checks of 4c0be370](checks-of-4c0be370.md) | the last checks of the fixes, and timed tests beside a busy disk | open |
| [Faults at the peak on sixty machines](faults-at-the-peak-on-sixty-machines.md) | 600 nodes at four fifths of their load, through a wiped machine, a cut region, a jump in load and starved machines | open |
| [Figures on one machine](figures-on-one-machine.md) | every run beside Valkey, with its commit | current |
| [Figures on sixty machines](figures-on-sixty-machines.md) | 600 nodes under load and faults | open |
| [The first version](first-version.md) | the first figures | replaced by [later figures](figures-on-one-machine.md) |
| [What an idle node costs, from 18 to 600 nodes](idle-cost-by-size.md) | what an idle node costs | current |
| [No aborts on sixty machines](no-aborts-on-sixty-machines.md) | the main job at full size once clients leave starved machines and a write takes three messages, and where its time goes | replaced |
| [Refusals and hedges at the peak](refusals-and-hedges-at-the-peak.md) | which calls are refused or hedged on sixty machines, in health, with a hot key and around a wipe, and what was changed for it | open |
| [Resting: slower ticks for an idle cluster](resting.md) | slower ticks for an idle cluster, and why they were left out | open |
| [Six hundred nodes](six-hundred-nodes.md) | what ran out first | current |
| [Sixty million keys](sixty-million-keys.md) | nodes of the main job's number of keys, through an hour's writes, a checkpoint, crashes and a rebuild | current |
| [The main job on sixty machines](the-main-job-on-sixty-machines.md) | bookings on 600 nodes, against 6069996 | open |
| [The short path on sixty machines](the-short-path-on-sixty-machines.md) | the main job at full size, in turn with a58caa59 and the bare cluster, and where its time goes | replaced |
| [Setting up Valkey as the peer](valkey-tuning.md) | setting Valkey up fairly | current |
| [What a round and a copy cost, and what did not make them cheaper](what-a-round-costs.md) | where a node's fixed cost goes, how to measure a change of 1%, and what the processor does with prefetches | open |
| [What limits plain pipelines](what-limits-plain-pipelines.md) | why pipelined `SET`s and `DEL`s stay below Valkey's rate, and what was tried | open |
| [What nodes send, and why fewer messages would not make them cheaper](what-nodes-send-and-what-is-fixed.md) | bytes and packets by kind, and upper bounds on what sharing ticks, reports and frames among shards could save | open |
| [What the fixes of decisions cost](what-the-fixes-of-decisions-cost.md) | bookings and counters, against 2ca5181a | current |
| [Where the time goes](where-the-time-goes.md) | each phase of the main job beside its limit, and the loads that it handles worst | open |
