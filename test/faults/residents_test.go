package faults

import (
	"context"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

// usage is the most memory that any node took in some time.
type usage struct {
	// counted is by the node's own account, and resident by the operating system's.
	counted, resident int64
	// spilled is on disk.
	spilled int64
}

// memoryWatch holds every node to its memory limit for the rest of a test.
type memoryWatch struct {
	mu           sync.Mutex // guards the rest
	peak, lately usage
}

func (r *rig) watchMemory(limit int64) *memoryWatch {
	w := new(memoryWatch)
	ctx, stop := context.WithCancel(r.t.Context())
	var wg sync.WaitGroup
	for _, n := range r.file.Nodes {
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				w.note(r.usage(n.Name, limit))
			}
		})
	}
	r.t.Cleanup(func() {
		stop()
		wg.Wait()
		r.t.Logf("with a limit of %d MiB, the most that a node counted was %d MiB, occupied %d MiB, and spilled %d MiB",
			limit>>20, w.peak.counted>>20, w.peak.resident>>20, w.peak.spilled>>20)
		if w.peak.counted > limit || w.peak.resident > residentLimit(limit) || w.peak.resident == 0 {
			r.t.Error("a node went over its memory limit, or none was measured")
		}
	})
	return w
}

// usage is zero for a node that is down. It logs the status of one that is over the limit.
func (r *rig) usage(name string, limit int64) (u usage) {
	n, _ := r.dev.File().Node(name)
	if info, err := (&process.Process{Pid: int32(n.PID)}).MemoryInfo(); err == nil && n.PID != 0 {
		u.resident = int64(info.RSS)
	}
	if report := new(survey.Report); r.get(n, survey.ReportPath, report) {
		u.counted, u.spilled = report.MemoryBytes, report.SpilledBytes
		if u.counted > limit {
			r.t.Logf("%v: %s is over its limit: %+v", r.now().Round(time.Millisecond), name, report.Status)
		}
	}
	return u
}

func (w *memoryWatch) note(u usage) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, most := range []*usage{&w.peak, &w.lately} {
		*most = usage{max(most.counted, u.counted), max(most.resident, u.resident), max(most.spilled, u.spilled)}
	}
}

// lap returns the most since the last call.
func (w *memoryWatch) lap() usage {
	w.mu.Lock()
	defer w.mu.Unlock()
	most := w.lately
	w.lately = usage{}
	return most
}
