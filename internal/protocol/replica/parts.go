package replica

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// What each part of a replica may use, besides the holdings. A part points only to those
// above it in this file. What it needs of a later one, or of the whole, it names in an interface.

type neighboursUses struct {
	*holdings
}

type versionsUses struct {
	*holdings
	neighbours *neighbours
}

type vacancyUses struct {
	*holdings
	neighbours *neighbours
}

type historyUses struct {
	*holdings
}

type journalUses struct {
	*holdings
	history   *history
	salvaging interface{ allStrays() wire.Epochs }
}

type exposureUses struct {
	*holdings
	neighbours *neighbours
}

type acksUses struct {
	*holdings
	neighbours *neighbours
	journal    *journal
	exposure   *exposure
}

type intakeUses struct {
	*holdings
	leases    *leases
	versions  *versions
	history   *history
	journal   *journal
	decisions interface {
		noteCrossing(key []byte, r *mvcc.Record, e *mvcc.Entry)
	}
}

type repairUses struct {
	*holdings
	neighbours *neighbours
}

type streamsUses struct {
	*holdings
	neighbours *neighbours
	journal    *journal
	exposure   *exposure
	repair     *repair
	copySource interface {
		copiedBy(node topology.NodeID) bool
	}
	audit interface {
		awaitsAudit(from topology.NodeID, m *wire.Subscribe) bool
	}
	replica interface{ stepDown() }
}

type copySourceUses struct {
	*holdings
	neighbours *neighbours
	journal    *journal
	exposure   *exposure
	streams    *streams
	salvaging  interface{ allStrays() wire.Epochs }
}

type retentionUses struct {
	*holdings
	neighbours *neighbours
	exposure   *exposure
	streams    *streams
	copySource *copySource
}

type groupUses struct {
	*holdings
	neighbours *neighbours
	history    *history
	journal    *journal
	exposure   *exposure
	acks       *acks
	intake     *intake
	repair     *repair
	streams    *streams
	reads      interface{ retryReads() }
	decisions  interface{ progressed() }
	writes     interface{ releaseReported() }
	copying    interface {
		copyChanges(peer topology.NodeID)
	}
	audit   interface{ noteFork(r stamp.Region) }
	inquiry interface {
		probe(j int, purpose wire.Purpose, target uint64)
	}
	joining interface {
		finishTaking()
		member() bool
	}
}

type readsUses struct {
	*holdings
	leases     *leases
	neighbours *neighbours
	versions   *versions
	journal    *journal
	exposure   *exposure
	acks       *acks
	intake     *intake
	repair     *repair
	group      *group
}

type decisionsUses struct {
	*holdings
	neighbours *neighbours
	journal    *journal
	exposure   *exposure
	group      *group
	reads      *reads
}

type writesUses struct {
	*holdings
	decisions  *decisions
	neighbours *neighbours
	versions   *versions
	journal    *journal
	acks       *acks
	group      *group
	reads      *reads
}

type salvagingUses struct {
	*holdings
	journal *journal
	group   *group
	writes  *writes
}

type imagesUses struct {
	*holdings
	journal *journal
}

type copyingUses struct {
	*holdings
	images     *images
	neighbours *neighbours
	journal    *journal
	intake     *intake
	repair     *repair
	streams    *streams
	salvaging  *salvaging
	retirement interface{ gapFilled(origin stamp.Region) }
	audit      interface {
		lacksDependency(from topology.NodeID, entries []*mvcc.Entry) bool
		noteFork(r stamp.Region)
	}
	inbound interface {
		onAppend(from topology.NodeID, m *wire.Append)
	}
	refounding interface {
		copyRefusals(source stamp.Region, m *wire.History)
		dropPurged(m *wire.State)
		underWay() bool
	}
	joining interface{ noteCopy(from topology.NodeID) }
	replica interface {
		Clear()
		progressed()
	}
}

type retirementUses struct {
	*holdings
	journal   *journal
	repair    *repair
	streams   *streams
	group     *group
	salvaging *salvaging
	copying   *copying
}

type auditUses struct {
	*holdings
	history *history
	journal *journal
	group   *group
	inquiry interface {
		heard(j int) *answer
		lastRound() uint64
	}
	replica interface{ standAside() }
}

type checkpointUses struct {
	*holdings
	images  *images
	vacancy *vacancy
	journal *journal
	group   *group
	// rewritten outlives the start of each checkpoint.
	rewritten *rewritten
}

type upkeepUses struct {
	*holdings
	decisions  *decisions
	neighbours *neighbours
	versions   *versions
	vacancy    *vacancy
	journal    *journal
	exposure   *exposure
	intake     *intake
	copySource *copySource
	retention  *retention
	reads      *reads
	salvaging  *salvaging
	copying    *copying
	retirement *retirement
	checkpoint *checkpoint
}

type inboundUses struct {
	*holdings
	neighbours *neighbours
	journal    *journal
	intake     *intake
	repair     *repair
	streams    *streams
	retention  *retention
	group      *group
	writes     *writes
	copying    *copying
	retirement *retirement
	audit      *audit
	upkeep     *upkeep
	replica    interface{ progressed() }
}

type inquiryUses struct {
	*holdings
	takeover   *brokenTakeover
	neighbours *neighbours
	history    *history
	journal    *journal
	group      *group
	joining    interface{ member() bool }
}

type refoundingUses struct {
	*holdings
	history  *history
	takeover *brokenTakeover
	journal  *journal
	group    *group
	copying  *copying
	audit    *audit
	inquiry  *inquiry
	replica  interface {
		Clear()
		activate(closed stamp.Time)
		standAside()
	}
}

type replayingUses struct {
	*holdings
	images     *images
	neighbours *neighbours
	history    *history
	journal    *journal
	intake     *intake
	retention  *retention
	group      *group
	salvaging  *salvaging
	copying    *copying
	checkpoint *checkpoint
	replica    interface{ forget() }
}

type joiningUses struct {
	*holdings
	images     *images
	takeover   *brokenTakeover
	neighbours *neighbours
	history    *history
	journal    *journal
	acks       *acks
	repair     *repair
	streams    *streams
	group      *group
	copying    *copying
	audit      *audit
	inquiry    *inquiry
	refounding *refounding
	replaying  *replaying
	replica    interface {
		Clear()
		activate(closed stamp.Time)
		deactivate()
		standAside()
		stepDown()
	}
}

func (s *Replica) joinParts() {
	h := &s.holdings
	s.neighbours.neighboursUses = neighboursUses{holdings: h}
	s.versions.versionsUses = versionsUses{holdings: h, neighbours: &s.neighbours}
	s.vacancy.vacancyUses = vacancyUses{holdings: h, neighbours: &s.neighbours}
	s.history.historyUses = historyUses{holdings: h}
	s.journal.journalUses = journalUses{holdings: h, history: &s.history, salvaging: &s.salvaging}
	s.exposure.exposureUses = exposureUses{holdings: h, neighbours: &s.neighbours}
	s.acks.acksUses = acksUses{holdings: h, neighbours: &s.neighbours, journal: &s.journal, exposure: &s.exposure}
	s.intake.intakeUses = intakeUses{
		holdings: h, leases: &s.leases, versions: &s.versions, history: &s.history, journal: &s.journal, decisions: &s.decisions,
	}
	s.repair.repairUses = repairUses{holdings: h, neighbours: &s.neighbours}
	s.streams.streamsUses = streamsUses{
		holdings: h, neighbours: &s.neighbours, journal: &s.journal, exposure: &s.exposure, repair: &s.repair,
		copySource: &s.copySource, audit: &s.audit, replica: s,
	}
	s.copySource.copySourceUses = copySourceUses{
		holdings: h, neighbours: &s.neighbours, journal: &s.journal, exposure: &s.exposure, streams: &s.streams,
		salvaging: &s.salvaging,
	}
	s.retention.retentionUses = retentionUses{
		holdings: h, neighbours: &s.neighbours, exposure: &s.exposure, streams: &s.streams, copySource: &s.copySource,
	}
	s.group.groupUses = groupUses{
		holdings: h, neighbours: &s.neighbours, history: &s.history, journal: &s.journal, exposure: &s.exposure,
		acks: &s.acks, intake: &s.intake, repair: &s.repair, streams: &s.streams, reads: &s.reads,
		copying: &s.copying, audit: &s.audit, inquiry: &s.inquiry, joining: &s.joining, decisions: &s.decisions, writes: &s.writes,
	}
	s.reads.readsUses = readsUses{
		holdings: h, leases: &s.leases, neighbours: &s.neighbours, versions: &s.versions, journal: &s.journal,
		exposure: &s.exposure, acks: &s.acks, intake: &s.intake, repair: &s.repair, group: &s.group,
	}
	s.decisions.decisionsUses = decisionsUses{
		holdings: h, neighbours: &s.neighbours, journal: &s.journal, exposure: &s.exposure, group: &s.group, reads: &s.reads,
	}
	s.writes.writesUses = writesUses{
		holdings: h, neighbours: &s.neighbours, versions: &s.versions, journal: &s.journal, acks: &s.acks,
		group: &s.group, reads: &s.reads, decisions: &s.decisions,
	}
	s.salvaging.salvagingUses = salvagingUses{
		holdings: h, journal: &s.journal, group: &s.group, writes: &s.writes,
	}
	s.images.imagesUses = imagesUses{holdings: h, journal: &s.journal}
	s.copying.copyingUses = copyingUses{
		holdings: h, images: &s.images, neighbours: &s.neighbours, journal: &s.journal, intake: &s.intake, repair: &s.repair,
		streams: &s.streams, salvaging: &s.salvaging, retirement: &s.retirement, audit: &s.audit, inbound: &s.inbound,
		refounding: &s.refounding, joining: &s.joining, replica: s,
	}
	s.retirement.retirementUses = retirementUses{
		holdings: h, journal: &s.journal, repair: &s.repair, streams: &s.streams, group: &s.group,
		salvaging: &s.salvaging, copying: &s.copying,
	}
	s.audit.auditUses = auditUses{
		holdings: h, history: &s.history, journal: &s.journal, group: &s.group, inquiry: &s.inquiry,
		replica: s,
	}
	s.checkpoint.checkpointUses = checkpointUses{
		holdings: h, images: &s.images, vacancy: &s.vacancy, journal: &s.journal, group: &s.group, rewritten: new(rewritten),
	}
	s.upkeep.upkeepUses = upkeepUses{
		holdings: h, neighbours: &s.neighbours, versions: &s.versions, vacancy: &s.vacancy, journal: &s.journal,
		exposure: &s.exposure, intake: &s.intake, copySource: &s.copySource, retention: &s.retention, reads: &s.reads,
		salvaging: &s.salvaging, copying: &s.copying, retirement: &s.retirement, checkpoint: &s.checkpoint, decisions: &s.decisions,
	}
	s.inbound.inboundUses = inboundUses{
		holdings: h, neighbours: &s.neighbours, journal: &s.journal, intake: &s.intake, repair: &s.repair,
		streams: &s.streams, retention: &s.retention, group: &s.group, writes: &s.writes, copying: &s.copying,
		retirement: &s.retirement, audit: &s.audit, upkeep: &s.upkeep, replica: s,
	}
	s.inquiry.inquiryUses = inquiryUses{
		holdings: h, takeover: &s.takeover, neighbours: &s.neighbours, history: &s.history, journal: &s.journal,
		group: &s.group, joining: &s.joining,
	}
	s.refounding.refoundingUses = refoundingUses{
		holdings: h, history: &s.history, takeover: &s.takeover, journal: &s.journal, group: &s.group, copying: &s.copying,
		audit: &s.audit, inquiry: &s.inquiry, replica: s,
	}
	s.replaying.replayingUses = replayingUses{
		holdings: h, images: &s.images, neighbours: &s.neighbours, history: &s.history, journal: &s.journal, intake: &s.intake,
		retention: &s.retention, group: &s.group, salvaging: &s.salvaging, copying: &s.copying, checkpoint: &s.checkpoint,
		replica: s,
	}
	s.joining.joiningUses = joiningUses{
		holdings: h, images: &s.images, takeover: &s.takeover, neighbours: &s.neighbours, history: &s.history, journal: &s.journal,
		acks: &s.acks, repair: &s.repair, streams: &s.streams, group: &s.group, copying: &s.copying,
		audit: &s.audit, inquiry: &s.inquiry, refounding: &s.refounding, replaying: &s.replaying, replica: s,
	}
}
