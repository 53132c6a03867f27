package faults

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// flooder sends commands in batches on one connection.
type flooder struct {
	r *rig
	c *rawresp.Conn
}

func (r *rig) flooder(addr string) flooder {
	c, err := r.pool.Dial(addr, dialWait)
	r.must(err)
	r.t.Cleanup(func() { c.Close() })
	return flooder{r, c}
}

// send returns the replies to so many commands. One that is refused for want of time
// is sent again, with a new ID if its TTL ran out on the way. Any other error but
// those allowed ends the test.
func (f flooder) send(count int, command func(i int) []string, allowed ...string) (replies []resp.Value) {
	f.r.t.Helper()
	for batch := range slices.Chunk(make([][]string, count), 250) {
		for i := range batch {
			batch[i] = command(len(replies) + i)
		}
		got, err := pipeline(f.c, batch)
		f.r.must(err)
		for i := range got {
			for tries := 0; (slices.Contains([]string{"TRYAGAIN", "TIMEOUT"}, outcome(got[i], nil)) || expiredOnArrival(got[i])) && tries < 20; tries++ {
				if expiredOnArrival(got[i]) {
					batch[i] = command(len(replies) + i)
				}
				got[i], err = f.c.Do(patience, batch[i]...)
				f.r.must(err)
			}
			if got[i].Kind == resp.Error && !slices.Contains(allowed, outcome(got[i], nil)) {
				f.r.t.Fatalf("%.40q got %s", batch[i], got[i].Text)
			}
		}
		replies = append(replies, got...)
	}
	return replies
}

func expiredOnArrival(reply resp.Value) bool {
	return outcome(reply, nil) == "BADID" && strings.Contains(string(reply.Text), "already expired")
}

func (f flooder) set(keys []string, value string, options ...string) {
	f.r.t.Helper()
	f.send(len(keys), func(i int) []string {
		return append([]string{"WP.SET", keys[i], value, "new", "ID", rawresp.NewID(0)}, options...)
	})
}

// missing returns those of the keys that have no value.
func (f flooder) missing(keys []string) (missed []string) {
	f.r.t.Helper()
	for i, reply := range f.send(len(keys), func(i int) []string { return []string{"WP.GET", keys[i], "new"} }) {
		if len(reply.Elems[1].Text) == 0 {
			missed = append(missed, keys[i])
		}
	}
	return missed
}

// Long keys make tombstones as large as values.
func longNames(prefix string, n int) []string { return names(prefix+strings.Repeat(".", 2000), n) }

func TestValuesThatExpireNeverFillMemory(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{{limitFlag}, {limitFlag, "--evict"}} {
		t.Run(fmt.Sprint(len(flags) > 1), func(t *testing.T) {
			t.Parallel()
			r := start(t, 1, 3, flags...)
			f, lasting := r.flooder(r.file.Nodes[0].Addr), names("lasting", 10000)
			f.set(lasting, testutil.Noise("x", 1000))
			// Twice the limit is written, at 8 MB a second.
			for range 120 {
				pace := time.After(100 * time.Millisecond)
				f.set(longNames(r.unique("brief"), 100), testutil.Noise("x", 6000), "PX", "500")
				<-pace
			}
			r.withinMemory()
			if missed := f.missing(lasting); len(missed) > 0 {
				t.Errorf("%d keys with no TTL are gone", len(missed))
			}
		})
	}
}

func TestAFloodOfNewKeysEvictsOnlyColdOnes(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"new", "{one shard}"} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			r := start(t, 1, 3, limitFlag, "--evict")
			f, hot, value := r.flooder(r.file.Nodes[0].Addr), names("hot", 200), testutil.Noise("x", 2000)
			f.set(hot, value)
			r.eventually("the hot keys are visible", func() bool { return len(f.missing(hot)) == 0 })
			// The keys alone are twice the limit.
			for range 100 {
				f.set(longNames(r.unique(prefix), 500), value)
				if missed := f.missing(hot); len(missed) > 0 {
					t.Fatalf("%d hot keys were evicted", len(missed))
				}
			}
			r.withinMemory()
			keys := f.send(1, func(int) []string { return []string{"DBSIZE"} })[0].Int
			if held := keys * 4000; held < memoryLimit*70/100 {
				t.Errorf("keys and values take only %d MiB", held>>20)
			}
		})
	}
}

// No tombstone can be purged while a node is dead. It returns with the old values.
func TestTombstonesWaitOnDiskForADeadNode(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3, limitFlag)
	f, deleted, id := r.flooder(r.node("us-east-1").Addr), names("deleted", 500), rawresp.NewID(0)
	late := func(i int) []string { return []string{"WP.SET", deleted[i], "old", "new", "ID", id} }
	f.send(len(deleted), late)
	far := r.flooder(r.node("us-west-1").Addr)
	r.eventually("the values have spread", func() bool { return len(far.missing(deleted)) == 0 })
	r.fault("kill", "us-west-1")
	f.send(len(deleted), func(i int) []string { return []string{"WP.DEL", deleted[i], "new", "ID", rawresp.NewID(0)} })
	// Tombstones of one and a half times the limit follow, from expiry and from deletes.
	for range 72 {
		pace, keys := time.After(100*time.Millisecond), longNames(r.unique("brief"), 500)
		f.set(keys[:250], "v", "PX", "200")
		f.send(250, func(i int) []string { return []string{"WP.DEL", keys[250+i], "new", "ID", rawresp.NewID(0)} })
		<-pace
	}
	f.send(len(deleted), late)
	r.fault("restart", "us-west-1")
	r.ready("us-west-1")
	check := func() {
		r.withinMemory()
		for _, n := range r.file.Nodes {
			if missed := r.flooder(n.Addr).missing(deleted); len(missed) < len(deleted) {
				t.Errorf("%d deleted keys are back on %s", len(deleted)-len(missed), n.Name)
			}
		}
	}
	check()
	r.dev.Kill()
	r.startAgain()
	check()

	s := r.session(r.nodesIn("us-east")...)
	token := s.fillAfter("new", deleted[0], "row", 0)
	if got := s.mustCall("WP.GET", deleted[0], token).Elems[1]; string(got.Text) != "row" {
		t.Errorf("a fill of a key whose tombstone is on disk gave %q", got.Text)
	}
}

func TestDeletesOfAbsentKeysAreBounded(t *testing.T) {
	t.Parallel()
	r := start(t, 1, 3, limitFlag)
	f, stored := r.flooder(r.file.Nodes[0].Addr), names("stored", 1000)
	f.set(stored, "v")
	del := func(keys []string, allowed ...string) []resp.Value {
		return f.send(len(keys), func(i int) []string { return []string{"WP.DEL", keys[i], "new", "ID", rawresp.NewID(0)} }, allowed...)
	}
	throttled := func(reply resp.Value) bool { return strings.Contains(string(reply.Text), "have no value") }
	for sent := 0; !slices.ContainsFunc(del(names(r.unique(strings.Repeat(".", 4000)), 250), "BUSY"), throttled); sent++ {
		if sent == 1000 {
			t.Fatal("1 GB of tombstones was taken")
		}
	}
	del(stored)
	r.withinMemory()
	f.set(stored, "again")
}

// BenchmarkHitRate reads keys by Zipf's law and sets those that miss, in Waypoint
// and in Valkey with the same memory. The last half of the reads is counted.
func BenchmarkHitRate(b *testing.B) {
	const limit, reads = 64 << 20, 4_000_000
	for _, c := range []struct {
		skew        float64
		keys, bytes int
	}{{0.99, 2_000_000, 300}, {0.8, 1_000_000, 300}, {0.99, 500_000, 1500}, {0.99, 5_000_000, 50}} {
		weights := make([]float64, c.keys+1)
		for i := range c.keys {
			weights[i+1] = weights[i] + math.Pow(float64(i+1), -c.skew)
		}
		measure := func(b *testing.B, missing func([]string) []string, set func([]string, string)) {
			random, keys, misses := rand.New(rand.NewPCG(1, 2)), make([]string, 1000), 0
			for done := 0; done < reads; done += len(keys) {
				for i := range keys {
					keys[i] = fmt.Sprint("key:", sort.SearchFloat64s(weights, random.Float64()*weights[c.keys]))
				}
				missed := missing(keys)
				if set(missed, testutil.Noise("x", c.bytes)); done >= reads/2 {
					misses += len(missed)
				}
			}
			b.ReportMetric(100-100*float64(misses)/(reads/2), "%hits")
		}
		name := fmt.Sprintf("skew=%v/keys=%d/bytes=%d", c.skew, c.keys, c.bytes)
		b.Run(name+"/waypoint", func(b *testing.B) {
			r := start(b, 1, 3, fmt.Sprint("--memory-limit=", limit), "--evict")
			f := r.flooder(r.file.Nodes[0].Addr)
			measure(b, f.missing, func(keys []string, value string) { f.set(keys, value) })
		})
		b.Run(name+"/valkey", func(b *testing.B) {
			r, addr := newRig(b), "127.0.0.1:16399"
			server := exec.CommandContext(b.Context(), devtest.Program(b, "valkey-server"), "--bind", "127.0.0.1", "--port", "16399",
				"--save", "", "--maxmemory", fmt.Sprint(limit), "--maxmemory-policy", "allkeys-lfu")
			r.must(server.Start())
			b.Cleanup(func() { _ = server.Wait() }) // it has been killed
			r.eventually("Valkey listens", func() bool { _, err := r.pool.Take(addr, dialWait); return err == nil })
			f := r.flooder(addr)
			measure(b, func(keys []string) (missed []string) {
				for i, reply := range f.send(len(keys), func(i int) []string { return []string{"GET", keys[i]} }) {
					if len(reply.Text) == 0 {
						missed = append(missed, keys[i])
					}
				}
				return missed
			}, func(keys []string, value string) {
				f.send(len(keys), func(i int) []string { return []string{"SET", keys[i], value} })
			})
		})
	}
}
