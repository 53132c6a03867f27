package replica

import (
	"cmp"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/readrule"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// servingReplica has a fare that both peers hold.
func servingReplica() *Replica {
	s, _ := activeReplica()
	commitFare(s, start+ms, "455", true)
	s.current = true
	return s
}

func commitFare(s *Replica, at stamp.Time, fare string, secure bool) {
	s.env.Now = at
	e := &mvcc.Entry{Record: mvcc.Record{Version: stamp.Version{Time: at}}}
	e.Own([]byte("fare"), []byte(fare))
	s.group.coordinate(e)
	s.group.watch(e)
	s.group.commit(e.Seq, 0)
	s.watermark[s.home] = e.Safe
	for j := 0; secure && j < len(s.neighbours.peers); j++ {
		s.neighbours.peers[j].last.held = s.local().held()
	}
}

func TestAnOldStandingAnswersRightlyOrNotAtAll(t *testing.T) {
	const first, second = start + ms, start + 2*ms
	for name, c := range map[string]struct {
		since func(*Replica, *readrule.Standing)
		token stamp.Time
		want  string
	}{
		"nothing has changed":              {func(*Replica, *readrule.Standing) {}, first, "455"},
		"a later write is beyond the view": {func(s *Replica, _ *readrule.Standing) { commitFare(s, second, "470", true) }, first, "455"},
		"the token has the later write":    {func(s *Replica, _ *readrule.Standing) { commitFare(s, second, "470", true) }, second, ""},
		"the later write has settled": {func(s *Replica, _ *readrule.Standing) {
			commitFare(s, second, "470", true)
			s.store.Step(&stamp.Vector{second})
			s.store.Settle(2)
		}, first, ""},
		"the floor shows a write that is not known to be secure": {func(s *Replica, st *readrule.Standing) {
			commitFare(s, second, "470", false)
			st.Floor[0] = second
		}, first, ""},
		"the scopes have changed": {func(s *Replica, _ *readrule.Standing) { s.env.Scopes = nil }, first, ""},
	} {
		s, st, got := servingReplica(), new(readrule.Standing), ""
		s.env.Scopes = &topology.Scopes{Version: topology.ScopesVersion{Step: 1}}
		s.Standing(st)
		c.since(s, st)
		req := &wire.Request{Verb: wire.Read, Keys: [][]byte{[]byte("fare")}, Cut: stamp.Vector{c.token}}
		if reply := readrule.Read(&s.env.View, st, s.store, req, new(readrule.Reading)); reply != nil {
			got = cmp.Or(string(reply.Values[0].Bytes), "a miss")
		}
		if got != c.want {
			t.Errorf("when %s, the read gives %q, want %q", name, got, c.want)
		}
	}
}
