package faults

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sync/errgroup"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// piled has, for each key, the names of the values that were written to it. Each value is its name and pileFiller.
type piled map[string][]string

var pileFiller = testutil.Noise("x", 300)

// pile makes so many writes in a region, and returns a token that covers them all.
func (r *rig) pile(region string, writes, keys int, skewed bool) (token string, written piled) {
	const connections, batch = 12, 250
	nodes := r.nodesIn(region)
	var mu sync.Mutex
	token, written = "new", piled{}
	var group errgroup.Group
	for i := range connections {
		group.Go(func() error {
			c, err := r.pool.Dial(nodes[i%len(nodes)].Addr, patience)
			if err != nil {
				return err
			}
			defer c.Close()
			own := "new"
			var commands [][]string
			for left := writes / connections; left > 0 || len(commands) > 0; {
				mu.Lock()
				for ; left > 0 && len(commands) < batch; left-- {
					rank := rand.IntN(keys)
					if skewed { // about Zipf's law with an exponent of 1
						rank = int(math.Pow(float64(keys), rand.Float64()))
					}
					key, name := fmt.Sprint("backlog:", rank), r.unique("v")
					written[key] = append(written[key], name)
					commands = append(commands, []string{"WP.SET", key, name + pileFiller, "new", "ID", rawresp.NewID(0)})
				}
				mu.Unlock()
				replies, err := pipeline(c, commands)
				if err != nil {
					return err
				}
				sent := commands
				commands = nil
				for j, reply := range replies {
					if got := outcome(reply, nil); got == "" {
						own += "." + string(reply.Text)
					} else if commands = append(commands, sent[j]); !retryable(got) {
						return reply.Err()
					}
				}
				merged, err := c.Do(patience, "WP.MERGE", own)
				if err = errors.Join(err, merged.Err()); err != nil {
					return err
				}
				own = string(merged.Text)
			}
			mu.Lock()
			defer mu.Unlock()
			token += "." + own
			return nil
		})
	}
	r.must(group.Wait())
	return token, written
}

// BenchmarkBacklog cuts off the region that is farthest from us-east, makes
// writes of 300 B to a million keys on each side, and times convergence.
func BenchmarkBacklog(b *testing.B) {
	for _, keys := range []string{"skewed", "uniform"} {
		for _, writes := range []int{1_200, 12_000, 24_000, 48_000, 96_000, 192_000, 384_000} {
			b.Run(fmt.Sprintf("%s/%d", keys, writes), func(b *testing.B) {
				r := start(b, 6, 3)
				var worst time.Duration
				var distinct int
				for b.Loop() {
					took, n := r.backlog([]string{"us-east", "ap-southeast"}, writes, keys == "skewed")
					worst, distinct = max(worst, took), n
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(worst.Milliseconds()), "worst-ms")
				b.ReportMetric(float64(distinct), "keys/side")
				b.ReportMetric(float64(writes)*300/1e6, "MB/side")
			})
		}
	}
}

// pileUp makes so many writes on each side of a cut. It returns markers that
// depend on them, a sample of them, and how many keys a side wrote.
func (r *rig) pileUp(sides []string, writes int, skewed bool) (markers []string, sample piled, distinct int) {
	var all []piled
	for _, region := range sides {
		s := r.session(r.nodesIn(region)...)
		var written piled
		s.token, written = r.pile(region, writes, 1_000_000, skewed)
		all, distinct = append(all, written), len(written)
		// No write shows without its dependencies, so a node that shows a marker
		// in every shard has the whole backlog.
		own := names(r.unique("marker"), 60)
		s.mustWrite(history.Set, own...)
		markers = append(markers, own...)
	}
	sample = piled{}
	for _, side := range all {
		for _, key := range slices.Collect(maps.Keys(side))[:500] {
			for _, written := range all {
				sample[key] = append(sample[key], written[key]...)
			}
		}
	}
	return markers, sample, distinct
}

// agreeOnPile is agree, and requires that each key has a value which was piled on it.
func (r *rig) agreeOnPile(sample piled) span {
	r.t.Helper()
	keys := slices.Collect(maps.Keys(sample))
	apart := r.agree(keys, r.file.Nodes)
	var wrong []string
	for i, value := range r.session(r.file.Nodes[0]).mustRead(keys...) {
		if name, whole := strings.CutSuffix(value, pileFiller); !whole || !slices.Contains(sample[keys[i]], name) {
			wrong = append(wrong, fmt.Sprintf("%s is %.20q", keys[i], value))
		}
	}
	complain(r, "not a value of the backlog", wrong)
	return apart
}

// awaitMarkers returns once a new session has read all the markers on every node.
func (r *rig) awaitMarkers(markers []string) {
	var wg sync.WaitGroup
	giveUp := r.now() + patience
	for _, n := range r.file.Nodes {
		wg.Go(func() {
			for ; r.now() < giveUp; time.Sleep(20 * time.Millisecond) {
				if got := r.session(n).read(markers...); got != nil && !slices.Contains(got, history.Miss) {
					return
				}
			}
			r.t.Errorf("%s lacks the backlog after %v", n.Name, patience)
		})
	}
	wg.Wait()
}

func (r *rig) backlog(sides []string, writes int, skewed bool) (took time.Duration, distinct int) {
	r.fault("cut", sides[1])
	markers, sample, distinct := r.pileUp(sides, writes, skewed)
	// Links have time to be given up, and writes to settle.
	time.Sleep(2*time.Second + rand.N(time.Second))
	before := r.effort()
	healed := r.fault("heal")
	r.awaitMarkers(markers)
	took = r.now() - healed
	after := r.effort()
	if apart := r.agreeOnPile(sample); apart.length() > 0 {
		r.t.Errorf("the markers came %v before the writes that they depend on", apart.length())
	}
	r.t.Logf("converged in %v, with the machine stalled for %v: %.1f CPU-seconds, %d MB sent, %d repairs, %d state copies",
		took.Round(time.Millisecond), r.stalled(span{healed, healed + took}).Round(time.Millisecond), after.cpu-before.cpu,
		(after.sent-before.sent)/1e6, after.repairs-before.repairs, after.copies-before.copies)
	return took, distinct
}

// effort is what all the nodes have done so far.
type effort struct {
	cpu                   float64
	sent, repairs, copies uint64
}

func (r *rig) effort() (e effort) {
	for _, n := range r.dev.File().Nodes {
		times, err := (&process.Process{Pid: int32(n.PID)}).Times()
		r.must(err)
		c := r.status(n).Counters
		e = effort{e.cpu + times.User + times.System, e.sent + c.BytesSent, e.repairs + c.Repairs, e.copies + c.Copies}
	}
	return e
}
