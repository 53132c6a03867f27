package bench

import (
	"context"
	"iter"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// watchServers records what servers, and this generator, use and count in the
// measured seconds.
func (g *generator) watchServers(ctx context.Context) {
	servers := map[string]report.Server{}
	var wg sync.WaitGroup
	for _, n := range g.ownNodes() {
		if g.target.Line == nil {
			break
		}
		wg.Go(func() {
			if s := g.watchServer(ctx, n); s.CPUSeconds > 0 {
				g.meter.edit(func(*report.Record) { servers[n.Name] = s })
			}
		})
	}
	self := g.watchSelf(ctx)
	wg.Wait()
	g.meter.edit(func(r *report.Record) { r.Servers, r.Generator = servers, self })
}

// everySecond yields 0 as measuring starts, and then the number of seconds that
// have passed. A late generator skips those that it missed.
func (g *generator) everySecond(ctx context.Context) iter.Seq[int] {
	return func(yield func(int) bool) {
		for second := range g.setup.Seconds + 1 {
			at := g.meter.start.Add(time.Duration(second) * time.Second)
			if !at.Before(g.joined) && (!sleep(ctx, time.Until(at)) || !yield(second)) {
				return
			}
		}
	}
}

func (g *generator) watchSelf(ctx context.Context) report.Generator {
	self := report.Generator{Threads: runtime.GOMAXPROCS(0)}
	var (
		cpuBefore float64
		before    report.Client
		began     bool
	)
	for range g.everySecond(ctx) {
		cpu, rss := ownUsage()
		client := g.driver.Counts()
		if !began {
			cpuBefore, before, began = cpu, client, true
		}
		self.GeneratorCPU, self.Client = cpu-cpuBefore, client.Plus(before, -1)
		self.RSSBytes = max(self.RSSBytes, rss)
	}
	self.BusiestCPUSeconds = self.GeneratorCPU
	return self
}

// watchServer samples every second, so that a restart loses little.
func (g *generator) watchServer(ctx context.Context, n clusterfile.Node) report.Server {
	line := g.target.Line(n.Addr)
	defer line.Close()
	sample := func() driver.Info {
		ctx, cancel := context.WithTimeout(ctx, 900*time.Millisecond)
		defer cancel()
		info, _ := line.Info(ctx)
		return info
	}
	if sleep(ctx, time.Until(g.meter.start.Add(-time.Second))) {
		sample() // connects
	}
	h := history{Server: report.NewServer(n.Region, n.Zone, g.setup.Seconds)}
	for second := range g.everySecond(ctx) {
		if info := sample(); info != nil { // or it is paused or dead, and the next sample makes up for it
			h.add(second, time.Now(), info)
		}
	}
	return h.Server
}

// history turns one server's samples into its record.
type history struct {
	report.Server
	last       driver.Info
	lastSecond int
	lastAt     time.Time
}

// add takes the sample from the end of so many seconds. What was counted since
// the last one is spread evenly over the seconds between.
func (h *history) add(second int, at time.Time, now driver.Info) {
	if second > 0 {
		h.RSSBytes[second-1] = int64(now["used_memory_rss"])
		h.VisibilityLagMs[second-1], h.ReplicationLagMs[second-1] = int64(now["visibility_lag_ms"]), int64(now["replication_lag_ms"])
	}
	h.Keys, h.StoreBytes, h.LastRSSBytes = int64(now["keys"]), int64(now["used_memory"]-now["used_memory_logs"]), int64(now["used_memory_rss"])
	last, from, elapsed := h.last, h.lastSecond, at.Sub(h.lastAt).Seconds()
	h.last, h.lastSecond, h.lastAt = now, second, at
	if last == nil {
		return
	}
	if now["process_id"] != last["process_id"] || now["used_cpu_user"] < last["used_cpu_user"] {
		last = nil // a new process counts from zero
	}
	rise := func(field string) float64 { return now[field] - last[field] }
	h.CPUSeconds += rise("used_cpu_user") + rise("used_cpu_sys")
	events := report.Events{
		Repairs: int64(rise("repairs")), Copies: int64(rise("copies")), Hedges: int64(rise("hedges")), Forwarded: int64(rise("forwarded")),
		Replicated: int64(rise("replicated_writes")), Repeated: int64(rise("repeated_writes")),
	}
	for why, name := range replica.CauseNames {
		events.Causes[why] = int64(rise("repairs_" + name))
	}
	h.Add(events)
	for i := from; i < second; i++ {
		h.SentBytes[i], h.SentMessages[i] = int64(rise("peer_sent_bytes")/elapsed), int64(rise("peer_messages_sent")/elapsed)
	}
}

// ownUsage returns zeros if the system does not say.
func ownUsage() (cpuSeconds float64, rssBytes int64) {
	p := process.Process{Pid: int32(os.Getpid())}
	if times, err := p.Times(); err == nil {
		cpuSeconds = times.User + times.System
	}
	if memory, err := p.MemoryInfo(); err == nil {
		rssBytes = int64(memory.RSS)
	}
	return cpuSeconds, rssBytes
}

// timeRoundTrips pings a few servers of the region, on other machines if there
// are any, over connections that carry nothing else.
func (g *generator) timeRoundTrips(ctx context.Context) {
	const servers, pause = 4, 400 * time.Millisecond
	if g.target.Line == nil {
		return
	}
	nodes := g.farNodes(g.own[0].name)
	if len(nodes) == 0 {
		nodes = g.nodes(g.own[0].name, nil)
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	for i, n := range g.spread(nodes, servers) {
		wg.Go(func() {
			line := g.target.Line(n.Addr)
			defer line.Close()
			for wait := pause * time.Duration(i) / servers; sleep(ctx, wait); wait = pause {
				limited, cancel := context.WithTimeout(ctx, time.Second)
				if took, err := line.Ping(limited); err == nil {
					g.meter.time(time.Now(), report.RoundTrip, took, report.Counts{})
				}
				cancel()
			}
		})
	}
}
