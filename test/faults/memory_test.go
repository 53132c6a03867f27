package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

const (
	memoryLimit = 48 << 20
	valueBytes  = 16 << 10
	// keysAtLimit is how many such values make up the limit.
	keysAtLimit = memoryLimit / valueBytes
)

var limitFlag = fmt.Sprint("--memory-limit=", memoryLimit)

// withinMemory checks each node's own account, and the operating system's.
func (r *rig) withinMemory() {
	r.t.Helper()
	var counted, resident int64
	for _, n := range r.dev.File().Nodes {
		info, err := (&process.Process{Pid: int32(n.PID)}).MemoryInfo()
		r.must(err)
		counted, resident = max(counted, r.status(n).MemoryBytes), max(resident, int64(info.RSS))
	}
	r.t.Logf("with a limit of %d MiB, the fullest node counts %d MiB, and the largest occupies %d MiB", memoryLimit>>20, counted>>20, resident>>20)
	if counted > memoryLimit || resident > residentLimit(memoryLimit) {
		r.t.Error("a node is over its memory limit")
	}
}

// freed waits until every node counts less than half of what was stored.
func (r *rig) freed(stored int64) {
	r.t.Helper()
	took := r.eventually("memory is freed", func() bool {
		return !slices.ContainsFunc(r.file.Nodes, func(n node) bool { return r.status(n).MemoryBytes > stored/2 })
	})
	r.t.Logf("memory was freed after %v", took.length())
	if r.overran("freeing memory", took, freeLimit) {
		r.t.Error("that is too late")
	}
}

// fillUp writes new keys until it gets OOM, and returns those that were written,
// and the one that was not.
func (r *rig) fillUp(s *session) (keys []string, refused string) {
	r.t.Helper()
	s.padding = valueBytes
	for len(keys) < 2*keysAtLimit {
		key := r.unique("filler:")
		switch {
		case s.write(history.Set, key):
			keys = append(keys, key)
		case s.last.outcome == "OOM":
			return keys, key
		default:
			r.t.Fatal(s.last)
		}
	}
	r.t.Fatal("twice the limit was written without OOM")
	return nil, ""
}

func TestFullMemoryRefusesWritesAndKeepsWhatItHas(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3, limitFlag)
	r.expected = []string{"OOM"}
	l := r.startLoad()
	var keys, refused []string
	// Logs are trimmed meanwhile, so a later node may find a little room.
	for _, n := range slices.Repeat(r.file.Nodes, 2) {
		written, key := r.fillUp(r.session(n))
		keys, refused = append(keys, written...), append(refused, key)
	}
	t.Logf("%d MiB of values fit", len(keys)*valueBytes>>20)
	if len(keys) < keysAtLimit/4 {
		t.Error("OOM came at under a quarter of the limit")
	}
	r.withinMemory()
	l.finish()
	if got := r.session(r.file.Nodes[0]).mustRead(refused...); strings.Join(got, "") != "" {
		t.Errorf("writes that got OOM took effect: %q", got)
	}

	for i, n := range r.file.Nodes {
		r.session(n).mustWrite(history.Delete, keys[i*len(keys)/6:(i+1)*len(keys)/6]...)
	}
	r.freed(int64(len(keys)) * valueBytes)
	r.inParallel(names("again", 20), r.file.Nodes[3:], setPadded(valueBytes))
	r.audit(r.file.Nodes...)
}

// Each side of a cut fills up by itself. Together they hold more than fits.
func TestFullMemoryOnBothSidesOfACut(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3, limitFlag)
	r.expected = []string{"OOM"}
	r.fault("cut", "us-west")
	var keys [2][]string
	var sessions [2]*session
	for i, region := range r.file.Regions() {
		sessions[i] = r.session(r.nodesIn(region)...)
		keys[i], _ = r.fillUp(sessions[i])
	}
	r.fault("heal")
	time.Sleep(2 * time.Second)
	r.withinMemory()
	for i, s := range sessions {
		s.mustWrite(history.Delete, keys[i][len(keys[i])/4:]...)
	}
	r.audit(r.file.Nodes...)
}

func TestMemoryStaysBoundedDuringACut(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3, limitFlag)
	l := r.startLoad()
	r.fault("cut", "us-west")
	s, keys := r.session(r.nodesIn("us-east")...), names("hot", 100)
	s.padding = valueBytes
	// Three times the limit is written over a few keys, at up to 16 MB a second.
	for range 3 * keysAtLimit / len(keys) {
		pace := time.After(100 * time.Millisecond)
		s.mustWrite(history.Set, keys...)
		<-pace
	}
	r.withinMemory()
	r.fault("heal")
	l.finish()
}

func TestEvictedKeyIsAMissAndNeverOlder(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3, limitFlag, "--evict")
	east, west := r.session(r.nodesIn("us-east")...), r.session(r.nodesIn("us-west")...)
	east.padding, west.padding = valueBytes, valueBytes
	keys, latest := names("evictable", keysAtLimit), map[string]string{}
	set := func(s *session, keys []string) {
		for i, key := range keys {
			// Eviction may trail a writer that is faster than 16 MB a second.
			if i%10 == 0 {
				time.Sleep(10 * time.Millisecond)
			}
			c := s.prepare(history.Set, key)
			if latest[key] = c.op.Values[0]; !s.commit(c) {
				t.Fatal(s.last)
			}
		}
	}
	check := func() {
		for _, n := range r.file.Nodes {
			misses := 0
			for i, got := range west.on(n).mustRead(keys...) {
				if got == history.Miss {
					misses++
				} else if got != latest[keys[i]] {
					t.Fatalf("%q is %s on %s, but %s replaced that", keys[i], got, n.Name, latest[keys[i]])
				}
			}
			if misses == 0 || misses == len(keys) {
				t.Errorf("%s misses %d of %d keys", n.Name, misses, len(keys))
			}
		}
	}
	// One node keeps the old values on its disk while they are replaced and evicted.
	set(east, keys[:len(keys)/3])
	r.fault("kill", "us-east-1")
	west.join(east)
	set(west, keys)
	r.fault("restart", "us-east-1")
	r.ready("us-east-1")
	check()
	r.withinMemory()
	r.dev.Kill()
	r.startAgain()
	check()
}

func TestExpiredKeysAreFreedUnread(t *testing.T) {
	t.Parallel()
	r := start(t, 2, 3, limitFlag)
	const count, ttl = keysAtLimit / 3, 5 * time.Second
	s, value := r.session(r.nodesIn("us-east")...), testutil.Noise("x", valueBytes)
	var peak int64
	for i, key := range names("brief", count) {
		if s.mustCall("WP.SET", key, value, "new", "ID", rawresp.NewID(0), "EX", fmt.Sprint(ttl.Seconds())); i%10 == 0 {
			peak = max(peak, r.status(r.node("us-west-1")).MemoryBytes)
			time.Sleep(10 * time.Millisecond)
		}
	}
	if peak <= count*valueBytes/2 {
		t.Fatalf("the other region never counted more than %d bytes", peak)
	}
	time.Sleep(ttl)
	r.freed(count * valueBytes)
}
