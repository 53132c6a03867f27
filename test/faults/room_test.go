package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

// These tests check that no fault elsewhere makes a node refuse writes while its
// live data fits, or takes it past its memory limit.

// The pace of bulk writes, in bytes of values and in writes a second.
const bulkBytes, bulkWrites = 16 << 20, 40_000

// bulkSet sets the keys to value, each in a new session. No write may be refused for good.
func (r *rig) bulkSet(n node, keys []string, value string) {
	r.t.Helper()
	c, err := r.pool.Dial(n.Addr, patience)
	r.must(err)
	defer c.Close()
	const beats = 50
	for chunk := range slices.Chunk(keys, min(bulkBytes/len(value), bulkWrites)/beats+1) {
		pace := time.After(time.Second / beats)
		var commands [][]string
		for _, key := range chunk {
			commands = append(commands, []string{"WP.SET", key, value, "new", "ID", rawresp.NewID(0)})
		}
		r.eventually("the writes are acknowledged", func() bool {
			replies, err := pipeline(c, commands)
			r.must(err)
			var again [][]string
			for i, reply := range replies {
				if got := outcome(reply, nil); retryable(got) {
					again = append(again, commands[i])
				} else if got != "" {
					r.t.Fatalf("%s refused a write of %s: %s", n.Name, commands[i][1], reply.Text)
				}
			}
			commands = again
			return len(again) == 0
		})
		<-pace
	}
}

// shows waits until new sessions on the nodes read value from every key.
func (r *rig) shows(nodes []node, keys []string, value string) {
	r.t.Helper()
	for _, n := range nodes {
		s := r.session(n)
		for chunk := range slices.Chunk(keys, min(keyspace.MaxKeysPerGet, 1<<20/len(value)+1)) {
			r.eventually(n.Name+" shows "+chunk[0]+" and the keys after it", func() bool {
				reply, ok := s.call(slices.Concat([]string{"WP.MGET"}, chunk, []string{"new"})...)
				for i := 0; i < len(chunk) && ok; i++ {
					ok = string(reply.Elems[1+i].Text) == value
				}
				return ok
			})
		}
	}
}

// nothingSpilled waits until the nodes keep no entry on disk.
func (r *rig) nothingSpilled(nodes []node) {
	r.t.Helper()
	r.eventually("the spilled entries have settled", func() bool {
		return !slices.ContainsFunc(nodes, func(n node) bool { return r.status(n).SpilledBytes > 0 })
	})
}

// newLoad returns a load that has no clients yet.
func (r *rig) newLoad() *load {
	l := &load{rig: r}
	l.ctx, l.cancel = context.WithCancel(r.t.Context())
	r.t.Cleanup(l.stop)
	return l
}

func large(letter string) string { return testutil.Noise(letter, valueBytes) }

// percentOfLimit returns keys whose large values make up so much of the limit.
func percentOfLimit(prefix string, percent int) []string {
	return names(prefix, keysAtLimit*percent/100)
}

func TestACutOffRegionTakesWritesWhileItsDataFits(t *testing.T) {
	t.Parallel()
	r := start(t, 6, 3, limitFlag)
	r.watchMemory(memoryLimit)
	east, west := r.node("us-east-1"), r.node("us-west-1")
	base, added, hot := percentOfLimit("base", 20), percentOfLimit("added", 35), names("hot", 100)
	r.bulkSet(west, base, large("a"))
	r.shows([]node{east}, base, large("a"))
	r.fault("cut", "us-east")
	r.bulkSet(east, slices.Repeat(hot, keysAtLimit/len(hot)), large("b"))
	r.bulkSet(east, added, large("b"))
	r.bulkSet(west, base, large("c"))
	r.fault("heal")
	r.bulkSet(east, hot, large("b"))
	firsts := slices.DeleteFunc(slices.Clone(r.file.Nodes), func(n node) bool { return n.Zone != east.Zone })
	r.shows(firsts, base, large("c"))
	r.shows(firsts, slices.Concat(added, hot), large("b"))
}

// Sessions that stay in their region read the old values until the cut has passed
// the whole backlog. Both do not fit in memory. No call may run out of time, so other
// tests do not run beside this one.
func TestHealingAfterEveryKeyWasOverwritten(t *testing.T) {
	const recordOverhead = 50
	for _, size := range []int{100, valueBytes} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			r := start(t, 2, 3, limitFlag)
			r.watchMemory(memoryLimit)
			east, west := r.nodesIn("us-east"), r.nodesIn("us-west")
			keys := names("k", memoryLimit*55/100/(size+recordOverhead))
			before, after := testutil.Noise("a", size), testutil.Noise("b", size)
			r.bulkSet(east[0], keys, before)
			r.shows(west[:1], keys, before)
			r.fault("cut", "us-west")
			r.bulkSet(east[0], keys, after)

			l := r.newLoad()
			for _, nodes := range [][]node{east, west} {
				s, own := r.session(nodes...), names("own:"+nodes[0].Region, 64)
				l.repeat(func() {
					s.write(history.Set, pick(own))
					s.read(some(own)...)
				})
			}
			r.fault("heal")
			r.shows(west, keys, after)
			r.nothingSpilled(west)
			l.stop()
			complain(r, "refused", slices.DeleteFunc(slices.Clone(r.attempts), func(a attempt) bool {
				return a.outcome == "" || a.outcome == silent
			}))
			r.served(func(attempt) bool { return true })
			r.checkAnswers()
		})
	}
}

// A node that sleeps through the healing copies every shard at once, from peers that
// still have the backlog on disk.
func TestANodeThatMissedTheHealingStaysWithinItsLimit(t *testing.T) {
	needLong(t)
	const size, recordOverhead = 100, 50
	r := start(t, 2, 3, limitFlag)
	r.watchMemory(memoryLimit)
	east, west := r.node("us-east-1"), r.nodesIn("us-west")
	keys := names("k", memoryLimit*55/100/(size+recordOverhead))
	before, after := testutil.Noise("a", size), testutil.Noise("b", size)
	behind := func(n node) bool {
		status := r.status(n)
		for _, replica := range status.Replicas {
			if status.Now-replica.Watermark[0] > stamp.Second {
				return true
			}
		}
		return false
	}
	r.bulkSet(east, keys, before)
	r.shows(west[:1], keys, before)
	r.fault("cut", "us-west")
	r.bulkSet(east, keys, after)
	r.fault("pause", west[0].Name)
	r.fault("heal")
	r.eventually("its peers have the backlog", func() bool { return !slices.ContainsFunc(west[1:], behind) })
	r.fault("resume", west[0].Name)
	r.eventually("it has caught up", func() bool { return !behind(west[0]) })
	r.shows(west[:1], keys, after)
}

// A node that restarts while it holds a backlog on disk has it in its journal.
func TestSpilledWritesSurviveARestart(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 6, limitFlag, "--dead-after=1h")
	r.watchMemory(memoryLimit)
	down, healthy, _ := r.stopGroup("us-west-1", names("k", 1000))
	r.bulkSet(r.node("us-west-1"), slices.Repeat(healthy, 2), large("a"))
	writer := r.session(r.node("us-west-1"))
	writer.padding = valueBytes
	writer.mustWrite(history.Set, healthy...)
	for _, n := range r.nodesIn("us-east") {
		if n.Zone == "b" {
			r.fault("wipe", n.Name)
		} else {
			r.fault("kill", n.Name)
			r.fault("restart", n.Name)
		}
		r.ready(n.Name)
	}
	for _, n := range r.nodesIn("us-east") {
		writer.on(n).mustRead(healthy...)
	}
	if !slices.ContainsFunc(r.nodesIn("us-east"), func(n node) bool { return r.status(n).SpilledBytes > 0 }) {
		t.Error("nothing was spilled")
	}
	for _, name := range down {
		r.fault("restart", name)
	}
	r.ready(down...)
	r.nothingSpilled(r.file.Nodes)
	r.audit(r.file.Nodes...)
}

// stopGroup kills two nodes of a replica set that spared is not in. It returns them,
// and sorts keys by whether their groups are left whole.
func (r *rig) stopGroup(spared string, keys []string) (down, healthy, stopped []string) {
	r.t.Helper()
	held := func(n node) (shards []keyspace.Shard) {
		for _, replica := range r.status(n).Replicas {
			shards = append(shards, replica.Shard)
		}
		return shards
	}
	whole, replicas := held(r.node(spared)), 0
	for _, n := range r.nodesIn(r.node(spared).Region) {
		shards := held(n)
		replicas += len(shards)
		if len(down) < 2 && !slices.Contains(whole, shards[0]) {
			down = append(down, n.Name)
		}
	}
	for _, name := range down {
		r.fault("kill", name)
	}
	for _, key := range keys {
		if slices.Contains(whole, keyspace.ShardOf([]byte(key), replicas/3)) {
			healthy = append(healthy, key)
		} else {
			stopped = append(stopped, key)
		}
	}
	return down, healthy, stopped
}

func TestTwoReplicasDownHarmOnlyTheirGroup(t *testing.T) {
	t.Parallel()
	// One of the two replica sets has the aggregators of the regional cut.
	for _, spared := range []string{"us-west-1", "us-west-4"} {
		t.Run(spared, func(t *testing.T) {
			r := start(t, 2, 6, limitFlag, "--dead-after=1h")
			w := r.watchMemory(memoryLimit)
			east, west, keys := r.node("us-east-1"), r.node(spared), names("k", 200)
			down, healthy, stopped := r.stopGroup(spared, keys)
			overwrite := func(n node, keys []string, limits int, value string) {
				r.bulkSet(n, slices.Repeat(keys, limits*keysAtLimit/len(keys)), large("x"))
				r.bulkSet(n, keys, value)
			}

			overwrite(east, keys, 2, large("a"))
			r.shows([]node{west}, healthy, large("a"))
			// The other region's cut waits for the stopped group, and its sessions go on.
			overwrite(west, healthy, 1, large("b"))
			local := r.session(east)
			local.mustWrite(history.Set, stopped...)
			local.mustRead(stopped...)
			// It does not wait at any price.
			overwrite(west, healthy, 4, large("c"))
			r.shows([]node{east}, healthy, large("c"))
			overwrite(east, stopped, 4, large("d"))
			if most := w.lap().spilled; most > 3*memoryLimit {
				t.Errorf("%d MiB were spilled", most>>20)
			}

			for _, name := range down {
				r.fault("restart", name)
			}
			r.shows(r.file.Nodes, healthy, large("c"))
			r.shows(r.file.Nodes, stopped, large("d"))
			r.nothingSpilled(r.file.Nodes)
		})
	}
}

func TestWhatIsDownPinsNoLogs(t *testing.T) {
	t.Parallel()
	for what, down := range map[string][]string{
		"node": {"us-west-3"}, "zone": {"us-east-3", "us-west-3"}, "region": {"us-west-1", "us-west-2", "us-west-3"},
	} {
		t.Run(what, func(t *testing.T) {
			r := start(t, 2, 3, limitFlag, "--dead-after=1h")
			r.watchMemory(memoryLimit)
			// No other region has these when their node goes down.
			r.fault("cut", "us-west")
			r.session(r.node("us-west-3")).mustWrite(history.Set, names("undelivered", 100)...)
			for _, name := range down {
				r.fault("kill", name)
			}
			r.fault("heal")
			up := slices.DeleteFunc(slices.Clone(r.file.Nodes), func(n node) bool { return slices.Contains(down, n.Name) })
			keys := percentOfLimit("k", 55)
			r.bulkSet(up[0], slices.Repeat(keys, 3), large("a"))
			r.eventually("the logs are let go", func() bool {
				return !slices.ContainsFunc(up, func(n node) bool { return r.status(n).LogBytes > memoryLimit/100 })
			})
			for _, name := range down {
				r.fault("restart", name)
			}
			r.ready(down...)
			r.shows(r.file.Nodes, keys, large("a"))
			r.audit(r.file.Nodes...)
		})
	}
}

// Each side of a cut fills up by itself, so that together they hold far more than fits.
func TestWhatDoesNotFitAfterACutWaitsOnDisk(t *testing.T) {
	t.Parallel()
	r := start(t, 3, 3, limitFlag)
	r.expected = []string{"OOM"}
	r.watchMemory(memoryLimit)
	regions := r.file.Regions()
	r.fault("cut", regions[0])
	r.fault("cut", regions[1])
	for _, region := range regions {
		r.bulkSet(r.nodesIn(region)[0], percentOfLimit(region, 60), large("a"))
	}
	r.fault("heal")
	for _, region := range regions {
		r.shows(r.file.Nodes, percentOfLimit(region, 60), large("a"))
	}
	s := r.session(r.file.Nodes[0])
	if s.write(history.Set, "more") || s.last.outcome != "OOM" {
		t.Errorf("a write beyond the limit: %v", s.last)
	}
	listed := map[string]bool{}
	for cursor := "0"; len(listed) == 0 || cursor != "0"; {
		reply, _ := s.call("SCAN", cursor, "COUNT", "1000")
		cursor = string(reply.Elems[0].Text)
		for _, key := range reply.Elems[1].Elems {
			listed[string(key.Text)] = true
		}
	}
	if want := len(regions) * len(percentOfLimit("", 60)); len(listed) != want {
		t.Errorf("SCAN lists %d keys of %d", len(listed), want)
	}
	s.mustWrite(history.Delete, slices.Concat(percentOfLimit(regions[0], 60), percentOfLimit(regions[1], 60))...)
	r.nothingSpilled(r.file.Nodes)
	r.eventually("writes are taken again", func() bool { return s.write(history.Set, "more") })
	r.shows(r.file.Nodes, percentOfLimit(regions[2], 60), large("a"))
	r.audit(r.file.Nodes...)
}
