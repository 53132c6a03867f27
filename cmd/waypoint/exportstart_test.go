package main

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

func TestAnExportIsDatedByAFloorThatAScopeHoldsBack(t *testing.T) {
	const floor, cut, now = 100, 200, 300
	id, m := topology.MakeID(0, 1), new(topology.Map)
	m.Regions[0], m.Regions[1] = &topology.Region{Nodes: []topology.Node{{ID: id}}}, &topology.Region{}
	for want, told := range map[int64]*stamp.Vector{floor: {1: floor}, cut: nil} {
		status := node.Status{Cut: stamp.Vector{1: cut}, Floor: told, Replicas: []node.ReplicaStatus{{Serving: true}}}
		if got := exportDate(m, 0, shownIn(m, 0, nodeReports{id: {Status: status}}), time.UnixMicro(now)).UnixMicro(); got != want {
			t.Errorf("with the floor %v, the date is %d and not %d", told, got, want)
		}
	}
}

func TestAnExportWaitsForEveryWriteBeforeItsStart(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	east, m, r, err := clusterFlags{Dir: cluster.Dir()}.clientOptions(t.Context(), "us-east")
	testutil.NoError(t, err)
	far := resptest.Dial(t, m.Regions[1-r].Nodes[0].Addr)
	write := func(key string) (written token.Token) {
		testutil.Eventually(t, "the far region takes a write", func() bool {
			written, err = token.Parse(far.Do("WP.SET", key, "480", "new", "ID", "*").Text)
			return err == nil
		})
		return written
	}

	written := write("fare:0")
	testutil.Eventually(t, "every region answers", func() (heard bool) {
		heard = true
		east.Start = testutil.Must(transfer.ExportStart(t.Context(), east, stamp.Vector{}, func(error) { heard = false }))
		return heard
	})
	if start, past := east.Start.Past(), written.Past(); !start.Covers(&past) {
		t.Errorf("the export starts at %v, before a write at %v", start, past)
	}

	// The cut stands for replicas that lag. It heals once one has kept the export waiting in vain.
	cluster.Fault("cut us-east")
	east.Start = write("fare:1")
	ctx, ended := context.WithCancelCause(t.Context())
	keys := map[string]bool{}
	refusals := refusalCounts(t, m.Regions[r])
	before := refusals()
	go func() {
		ended(transfer.FromWaypoint(t.Context(), east, m, "*", func(page []transfer.Row) error {
			for _, row := range page {
				keys[row.Key] = true
			}
			return nil
		}))
	}()
	testutil.Eventually(t, "a scan is refused", func() bool { return ctx.Err() != nil || refusals() != before })
	cluster.Fault("heal")
	<-ctx.Done()
	if len(keys) != 2 {
		t.Errorf("the export has %v, and ended with: %v", keys, context.Cause(ctx))
	}
}

// refusalCounts returns a text that changes whenever a node of the region refuses a call.
func refusalCounts(t *testing.T, region *topology.Region) func() string {
	var conns []*resptest.Conn
	for _, n := range region.Nodes {
		conns = append(conns, resptest.Dial(t, n.Addr))
	}
	return func() string {
		var counts []string
		for _, c := range conns {
			counts = append(counts, string(regexp.MustCompile(`refusals:\d+`).Find(c.Do("INFO", "all").Text)))
		}
		return strings.Join(counts, " ")
	}
}

func TestAnExportFromBehindACutHasWhatItsRegionShows(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true})
	east, west := resptest.Dial(t, cluster.Node("us-east-1").Addr), resptest.Dial(t, cluster.Node("us-west-1").Addr)
	testutil.Eventually(t, "us-west takes a write", func() bool { return west.Do("SET", "fare:west", "480").Err() == nil })
	testutil.Eventually(t, "us-east shows it", func() bool { return resptest.Text(east.Do("GET", "fare:west")) == "$480" })
	cluster.Fault("cut us-east")
	testutil.Eventually(t, "us-east takes a write", func() bool { return east.Do("SET", "fare:east", "455").Err() == nil })
	wantFailure(t, "not every region answers", "export", "--dir", cluster.Dir(), "--region", "us-east")
	if out, err := waypoint(t, "export", "--partial", "--dir", cluster.Dir(), "--region", "us-east"); err != nil || !strings.Contains(out, `{"exported":2}`) {
		t.Errorf("the export ended with %v, and has\n%s", err, out)
	}
}

// The wrong address stands for a replica that has moved since the export began.
func TestAnExportBesideEvictionsTakesNoPeersAnswer(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 1, Nodes: 6, NoRace: true})
	opts, m, r, err := clusterFlags{Dir: cluster.Dir()}.clientOptions(t.Context(), "")
	testutil.NoError(t, err)
	opts.Start = testutil.Must(transfer.ExportStart(t.Context(), opts, stamp.Vector{}, func(error) {}))
	group, reports := m.Group(r, 0), nodeReports{}
	serving := &survey.Report{Status: node.Status{Replicas: []node.ReplicaStatus{{Serving: true}}}}
	for _, n := range m.Regions[r].Nodes {
		if !slices.ContainsFunc(group[:], func(place topology.Replica) bool { return place.Holder.Node == n.ID }) {
			opts.Uneven, reports[n.ID] = []topology.Node{{ID: group[0].Holder.Node, Addr: n.Addr}}, serving
		}
	}
	if err := transfer.FromWaypoint(t.Context(), opts, m, "*", func([]transfer.Row) error { return nil }); err == nil {
		t.Error("the export ended well without reading one replica")
	}

	if !mayEvict(m, r, reports) {
		t.Error("a group whose nodes are silent counts as one that has never evicted")
	}
	if reports[group[0].Holder.Node] = serving; mayEvict(m, r, reports) {
		t.Error("a group counts as evicting though one of its nodes says otherwise")
	}
}

func TestAnExportBesideEvictionsReadsARegionOfTwoGroups(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 1, Nodes: 6, NoRace: true, ServeArgs: []string{"--evict"}})}
	c := s.dial("us-east-1")
	for _, key := range []string{"fare", "seat", "tax"} {
		testutil.Eventually(t, key+" is set", func() bool { return c.Do("SET", key, "399").Err() == nil })
	}
	wantOutput(t, "3 exported", "export", "--dir", s.cluster.Dir())
}
