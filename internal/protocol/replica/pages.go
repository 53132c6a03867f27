package replica

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// What a replica does for the pages of large collections: it adds them to reads, and drops those that no head leads to.

// orphansPerTick is about half a millisecond's worth.
const orphansPerTick = 1024

// addExcerpts gives each head in a reply the pages that the request's trials need. It reports false if the read must wait.
func (s *reads) addExcerpts(req *wire.Request, rd *readrule.Reading) bool {
	values := rd.Reply.Values
	states := make([]keycmd.State, len(values))
	for i := range values {
		v := &values[i]
		states[i] = keycmd.State{Found: v.Found, Type: decider.TypeOf(v.Type), Value: v.Bytes}
		if v.Packed {
			states[i].Value = slices.Clone(s.env.Expanded(mvcc.Record{Value: v.Bytes, Packed: true}))
		}
	}
	if len(values) != len(req.Keys) || !slices.ContainsFunc(states, func(s keycmd.State) bool { return s.Paged() }) {
		return true
	}
	excerpts, whole := s.env.Commands.Excerpts(req.Read.Trials, req.Keys, states, req.Now, rd.Page)
	for i, excerpt := range excerpts {
		switch v, most := &values[i], req.Read.MaxValue; {
		case !states[i].Paged():
		case most != 0 && len(excerpt) > most:
			v.Bytes, v.Withheld = nil, len(excerpt)
		default:
			v.Bytes = excerpt
		}
	}
	return whole
}

// dropOrphans waits for all that the purge of tombstones does, but for late retries: those make no head.
func (s *upkeep) dropOrphans() {
	if s.store.MayHaveOrphans() && s.mayPurge() {
		s.store.DropOrphans(s.env.Now+nodeview.MaxLead, s.purged, &s.crossings, orphansPerTick)
	}
}
