package bench

import (
	"context"
	"net"
	"os"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/waypoint-cache/waypoint/internal/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/bench/report"
	"github.com/waypoint-cache/waypoint/internal/clusterfile"
)

// watchServers records the CPU and memory that servers use in the measured
// seconds. One generator alone watches every server, since idle regions still
// receive the writes; each of several watches the ones it enters through.
func (g *generator) watchServers(ctx context.Context) {
	nodes := g.target.Cluster.Nodes
	if len(g.cfg.Generators) > 1 {
		nodes = g.nodes(g.own[0].name, g.cfg.Near)
	}
	servers := map[string]report.Server{}
	var wg sync.WaitGroup
	for _, n := range nodes {
		wg.Go(func() {
			sample := func(context.Context) (driver.Usage, error) { return processUsage(g.currentPID(n.Name)) }
			if host, _, _ := net.SplitHostPort(n.Addr); n.PID == 0 || !net.ParseIP(host).IsLoopback() {
				info := driver.Info{Access: g.target.Access, Addr: n.Addr}
				defer info.Close()
				sample = info.Usage
			}
			if used := g.watchUsage(ctx, sample); used.CPUSeconds > 0 {
				g.meter.edit(func(*report.Record) { servers[n.Name] = used })
			}
		})
	}
	self := g.watchUsage(ctx, func(context.Context) (driver.Usage, error) { return processUsage(os.Getpid()) })
	wg.Wait()
	g.meter.edit(func(r *report.Record) { r.Servers, r.GeneratorCPU = servers, self.CPUSeconds })
}

// watchUsage samples every second, so that a restart loses little.
func (g *generator) watchUsage(ctx context.Context, sample func(context.Context) (driver.Usage, error)) report.Server {
	used := report.Server{RSSBytes: make([]int64, g.setup.Seconds)}
	var last *driver.Usage
	for second := 0; second <= g.setup.Seconds && sleep(ctx, time.Until(g.meter.start.Add(time.Duration(second)*time.Second))); second++ {
		limited, cancel := context.WithTimeout(ctx, time.Second)
		now, err := sample(limited)
		cancel()
		if err != nil { // paused or dead; the next sample makes up for it
			continue
		}
		if second > 0 {
			used.RSSBytes[second-1] = now.RSSBytes
		}
		if last != nil {
			used.CPUSeconds += now.CPUSeconds
			if now.PID == last.PID && now.CPUSeconds >= last.CPUSeconds {
				used.CPUSeconds -= last.CPUSeconds
			}
		}
		last = &now
	}
	return used
}

func (g *generator) currentPID(name string) int {
	if cluster, err := clusterfile.Read(g.target.Path); err == nil {
		n, _ := cluster.Node(name)
		return n.PID
	}
	return 0
}

func processUsage(pid int) (driver.Usage, error) {
	p := process.Process{Pid: int32(pid)}
	times, err := p.Times()
	if err != nil {
		return driver.Usage{}, err
	}
	memory, err := p.MemoryInfo()
	if err != nil {
		return driver.Usage{}, err
	}
	return driver.Usage{PID: pid, CPUSeconds: times.User + times.System, RSSBytes: int64(memory.RSS)}, nil
}
