package survey

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

const now = 1_800_000_000 * stamp.Second

// healthy returns the survey of six sound regions of 100 nodes.
func healthy(t *testing.T) *Survey {
	s := &Survey{&topology.Map{Cluster: 7, Shards: 132}, map[topology.NodeID]*Report{}, map[topology.NodeID]error{}}
	var seen stamp.Vector
	for r := range clusterfile.TestRegions {
		seen[r] = now - 50*stamp.Millisecond
	}
	for r, name := range clusterfile.TestRegions {
		region := &topology.Region{Name: name}
		for i := range 100 {
			n := topology.Node{ID: topology.MakeID(stamp.Region(r), i+1), Name: fmt.Sprintf("%s-%d", name, i+1), Zone: fmt.Sprint(i % 3)}
			region.Nodes = append(region.Nodes, n)
			s.Reports[n.ID] = &Report{Wall: time.UnixMicro(int64(now)), MemoryLimit: 1000, Status: node.Status{Now: now, Ready: true, Cut: seen}}
		}
		var err error
		if region.Groups, err = topology.Place(region.Nodes, s.Map.Shards); err != nil {
			t.Fatal(err)
		}
		for shard, group := range region.Groups {
			for _, replica := range group {
				report := s.Reports[replica.Holder.Node]
				report.Replicas = append(report.Replicas, node.ReplicaStatus{Shard: keyspace.Shard(shard), State: "active", Serving: true, Watermark: seen, Keys: 10})
			}
		}
		s.Map.Regions[r] = region
	}
	for p := range s.replicating() {
		s.Reports[p.to].Links = append(s.Reports[p.to].Links, link.Status{Peer: p.from, Up: true})
	}
	return s
}

func (s *Survey) silence(id topology.NodeID, why error) {
	delete(s.Reports, id)
	s.Silent[id] = why
}

func (s *Survey) sever(between func(a, b topology.NodeID) bool) {
	for id, report := range s.Reports {
		for i, l := range report.Links {
			report.Links[i].Up = l.Up && !between(id, l.Peer) && !between(l.Peer, id)
		}
	}
}

func TestProblemsNameTheirCause(t *testing.T) {
	west, east := topology.MakeID(1, 41), topology.MakeID(0, 41)
	for name, c := range map[string]struct {
		spoil func(*Survey)
		want  []string
	}{
		"nothing": {func(*Survey) {}, nil},
		"a paused node": {func(s *Survey) { s.silence(west, context.DeadlineExceeded) },
			[]string{"no answer from us-west-41: paused"}},
		"two replicas down": {func(s *Survey) {
			s.silence(west, syscall.ECONNREFUSED)
			s.silence(topology.MakeID(1, 42), syscall.ECONNREFUSED)
		}, []string{"no answer from us-west-41, us-west-42: down", "us-west has fewer than two replicas known to serve in shards 52-55"}},
		"a slow node": {func(s *Survey) { s.Reports[west].Replicas[1].Watermark[2] -= 3 * stamp.Second },
			[]string{"slow: us-west-41, 3.0 s behind the rest of us-west on writes from eu-west"}},
		"stalling nodes": {func(s *Survey) {
			s.Reports[west].Recent.StalledShare, s.Reports[topology.MakeID(1, 7)].Recent.StalledShare = 0.91, 0.3
			s.Reports[east].Recent.StalledShare = 0.05
		}, []string{"us-west-41 (91% of the time), us-west-7 (30% of the time)"}},
		"a starved node": {func(s *Survey) { s.Map.Regions[1].Starved = []topology.NodeID{west} },
			[]string{"starved of CPU, so other nodes take their replicas if they can: us-west-41"}},
		"a node with a slow network": {func(s *Survey) {
			const quick, slow = Lag(time.Millisecond), Lag(40 * time.Millisecond)
			b, c := topology.MakeID(1, 42), topology.MakeID(1, 43)
			s.Reports[west].Recent.PingTrips = map[topology.NodeID]Lag{b: slow, c: slow}
			s.Reports[b].Recent.PingTrips = map[topology.NodeID]Lag{west: slow, c: quick}
			s.Reports[c].Recent.PingTrips = map[topology.NodeID]Lag{west: slow, b: quick}
		}, []string{"slow to answer its peers: us-west-41 (40 ms)"}},
		"one link": {func(s *Survey) { s.sever(func(a, b topology.NodeID) bool { return a == west && b == east }) },
			[]string{"link us-east-41 <-> us-west-41: silent"}},
		"a node cut off": {func(s *Survey) { s.sever(func(a, _ topology.NodeID) bool { return a == west }) },
			[]string{"cut off from all peers: us-west-41"}},
		"a region cut off": {func(s *Survey) {
			s.sever(func(a, b topology.NodeID) bool { return a.Region() == 2 && b.Region() != 2 })
		}, []string{"eu-west is cut off from every other region"}},
		"two regions apart": {func(s *Survey) {
			s.sever(func(a, b topology.NodeID) bool { return a.Region() == 0 && b.Region() == 1 })
			for _, report := range s.reports(s.Map.Regions[1]) {
				report.Cut[0] = now - 5*stamp.Second
			}
		}, []string{"99 links between us-east and us-west", "us-west is 5.0 s behind on writes from us-east"}},
		"a floor that is held back": {func(s *Survey) {
			for _, report := range s.reports(s.Map.Regions[1]) {
				report.Floor = new(report.Cut)
				report.Floor[0] = now - 5*stamp.Second
			}
		}, []string{"us-west is 5.0 s behind on writes from us-east"}},
		"a closed region": {func(s *Survey) { s.Map.Regions[1].Closed = true },
			[]string{"us-west is being retired, and refuses every client"}},
		"a move that has passed on one set, beside a dead node": {func(s *Survey) {
			held, spare := &s.Reports[west].Replicas[0], topology.MakeID(1, 100)
			held.Serving, held.Partly = false, ^topology.SetMask(1)
			s.Reports[spare].Replicas = []node.ReplicaStatus{{Shard: held.Shard, Partly: ^topology.SetMask(2)}}
			group := &s.Map.Regions[1].Groups[held.Shard]
			i, _, _ := group.Find(west)
			group[i].Next.Node = spare
			s.silence(topology.MakeID(1, 42), syscall.ECONNREFUSED)
		}, []string{"no answer from us-west-42: down"}},
		"rebooted behind a cut": {func(s *Survey) { s.Reports[west].Stranded = true },
			[]string{"until other regions answer: us-west-41; to go on without them"}},
		"refusing writes": {func(s *Survey) {
			s.Reports[west].MemoryBytes, s.Reports[west].Full = 600, true
		}, []string{"writes get OOM: us-west-41 (60%)"}},
		"memory and clock": {func(s *Survey) {
			s.Reports[west].MemoryBytes = 760
			s.Reports[west].Wall = s.Reports[west].Wall.Add(8 * time.Hour)
		}, []string{"near the memory limit: us-west-41 (76%)", "us-west-41 (8h0m0s)"}},
		"a full node that evicts": {func(s *Survey) { s.Reports[west].MemoryBytes, s.Reports[west].Evicts = 960, true }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := healthy(t)
			c.spoil(s)
			o := s.Overview()
			if len(o.Problems) != len(c.want) {
				t.Fatalf("want %q in:\n%s", c.want, o.Text(true))
			}
			for i, want := range c.want {
				if !strings.Contains(o.Problems[i].Text, want) {
					t.Errorf("problem %d is %q, want %q", i, o.Problems[i].Text, want)
				}
			}
		})
	}
}

func TestTextFitsOneScreenAndStaysText(t *testing.T) {
	s := healthy(t)
	s.sever(func(a, b topology.NodeID) bool { return a.Region() != b.Region() && a/stamp.MaxRegions%2 == 0 })
	s.Reports[topology.MakeID(0, 1)].HotKeys = []HotKey{{"\x1b[2J\nfare", 9}}
	text := s.Overview().Text(false)
	if strings.Count(text, "\n") > 24 || !strings.Contains(text, "more; see --all") || !strings.Contains(text, `"\x1b[2J\nfare"`) || !strings.Contains(text, "1,320") {
		t.Errorf("the text is:\n%s", text)
	}
}

func TestCoverageNamesWhatIsLacking(t *testing.T) {
	s := healthy(t)
	s.Reports[topology.MakeID(1, 41)].Replicas[0].Watermark[2] = now - 300*stamp.Millisecond
	tok := token.Token{Cluster: 7}
	tok.Wrote(token.Write{Region: 2, Safe: now - 100*stamp.Millisecond})
	text := s.Coverage(&tok)
	if !strings.Contains(text, "up to 200 ms of the writes from eu-west lacking at us-west-41\n") || strings.Count(text, "covered by every server") != 5 {
		t.Errorf("the text is:\n%s", text)
	}
}

func TestFindMapPassesOverBadNodes(t *testing.T) {
	serve := func(h http.HandlerFunc) string {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	hung := serve(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	other := serve(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") })
	good := serve(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"cluster": 7, "shards": 12}`) })
	if m, err := Plain().FindMap(t.Context(), []string{hung, other, good}); err != nil || m.Cluster != 7 {
		t.Errorf("got %v, %v", m, err)
	}
	if _, err := Plain().FindMap(t.Context(), []string{other}); err == nil || !strings.Contains(err.Error(), "not part of a Waypoint cluster") {
		t.Errorf("got %v", err)
	}
	starting := serve(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	if _, err := Plain().FindMap(t.Context(), []string{starting}); err == nil || !strings.Contains(err.Error(), "still starting") {
		t.Errorf("got %v", err)
	}
}
