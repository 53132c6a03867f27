<!-- Generated by: go test ./test/manual -rewrite -->

# Decisions: links and repair

27 entries of [the journal](../../README.md).

| entry | about | state |
| --- | --- | --- |
| [A share for repair](a-share-for-repair.md) | one queue and one share for backlogs and copies | open |
| [A slow link gets a detour](a-slow-link.md) | how replicas find that a third region has their writes sooner, and why two of three streams make way | current |
| [A starved replica yields](a-starved-replica-yields.md) | a replica whose machine cannot keep up takes other regions' writes only as it finds time, so that its group still serves after a crash | current |
| [A busy stream between regions keeps to the relays](a-stream-that-stayed-off-the-relays.md) | why a trial of the relays ends by the bytes between two sweeps, and not by one batch's size | current |
| [A trunk's acknowledgements ride with its data](acknowledging-with-data.md) | fewer packets between regions, and what idle lanes cost | current |
| [Slowing writers to the pace of other regions](back-pressure.md) | holding writers to the pace of other regions | open |
| [Compacted backlogs without poisoning sessions](compacted-backlogs.md) | leaving replaced versions out of a backlog | current |
| [Copies in bulk](copies-in-bulk.md) | a rebuild at the disk's speed, paced by the delay of calls and of syncs | open |
| [Handing a copy over to the stream](copy-handover.md) | ending a copy under steady writes | current |
| [Expired keys in a copy](expired-keys-in-a-copy.md) | a copy that overfilled a node | current |
| [Spreading a recovery's first flight](first-flight.md) | fitting a recovery into a router's short queue | open |
| [When a firewall forgets the lanes](forgotten-lanes.md) | a firewall that has lost its table, and moving TLS to new connections | current |
| [Why a session that stayed home was refused after a healing](gaps-below-the-cut.md) | local sessions refused after a healing | current |
| [Healing on sixty machines](healing-on-sixty-machines.md) | refusals and time after a cut, at scale | open |
| [Refusals while a region copies many small values](healing-small-values.md) | copies that were made twice, and an index that left memory too soon | open |
| [Healing under load](healing-under-load.md) | catching up beside clients | current |
| [What is late is not sent again](late-is-not-lost.md) | why a starved machine was sent the same writes again and again, and swamped with handshakes | current |
| [Pacing a trunk on a narrow link](pacing-a-trunk.md) | narrow links | current |
| [Copies that follow the load](pacing-copies.md) | copies that follow the load | current, but its credits are replaced by [a-share-for-repair](a-share-for-repair.md) |
| [Peer links: telling a pause from a partition](peer-links.md) | telling a pause from a partition | current within a region; replaced by [trunks](trunks.md) between regions |
| [Reads that stay at home, while a node repairs](reads-during-a-repair.md) | local reads while a node repairs | current |
| [Repair at real sizes](repair-at-real-sizes.md) | copies that earn their rate, and send only changes | open |
| [Repair only for someone who waits](repair-on-demand.md) | asking neighbours only when someone waits | current |
| [Slack in the second after healing](slack-after-healing.md) | where that second goes | current |
| [Spreading a rebuild](spreading-a-rebuild.md) | a dead machine's replicas, which one machine took | open |
| [Streams that are out of step](streams-that-are-out-of-step.md) | what the 100,000 repairs of a healthy minute were, and the rule that ends them | current |
| [Trunks: a backlog within a second of healing](trunks.md) | moving a backlog within a second of healing | current |
