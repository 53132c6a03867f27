package observe

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

// traffic is a Meter's count of commands and of what they found.
type traffic struct {
	hits, misses atomic.Uint64

	mu sync.Mutex // guards commands
	// commands has those that the connection has used, which are few.
	commands []commandLatency
}

type commandLatency struct {
	name string
	survey.Latency
}

// of needs t.mu.
func (t *traffic) of(name string) *survey.Latency {
	for i := range t.commands {
		if t.commands[i].name == name {
			return &t.commands[i].Latency
		}
	}
	t.commands = append(t.commands, commandLatency{name: name})
	return &t.commands[len(t.commands)-1].Latency
}

func (t *traffic) addTo(total *survey.Traffic) {
	total.Hits += t.hits.Load()
	total.Misses += t.misses.Load()
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range t.commands {
		addLatency(total, t.commands[i].name, &t.commands[i].Latency)
	}
}

func addLatency(total *survey.Traffic, name string, latency *survey.Latency) {
	if total.Commands == nil {
		total.Commands = map[string]*survey.Latency{}
	}
	if total.Commands[name] == nil {
		total.Commands[name] = new(survey.Latency)
	}
	total.Commands[name].Add(latency)
}

// Commands counts n commands that each took so long. The name is the server's own
// word, never a client's. Any goroutine may call it.
func (m *Meter) Commands(name string, n int, took time.Duration) {
	m.traffic.mu.Lock()
	m.traffic.of(name).Note(n, took)
	m.traffic.mu.Unlock()
}

// Lookups counts the keys that were read, of which some had values. Any goroutine may call it.
func (m *Meter) Lookups(keys, found int) {
	if found > 0 {
		m.traffic.hits.Add(uint64(found))
	}
	if keys > found {
		m.traffic.misses.Add(uint64(keys - found))
	}
}

// Traffic adds up all Meters, open or closed.
func (o *Observer) Traffic() survey.Traffic {
	o.mu.Lock()
	defer o.mu.Unlock()
	total := survey.Traffic{Hits: o.closedTraffic.Hits, Misses: o.closedTraffic.Misses, Sessions: o.starters.read()}
	for name, latency := range o.closedTraffic.Commands {
		addLatency(&total, name, latency)
	}
	for m := range o.meters {
		m.traffic.addTo(&total)
	}
	return total
}

var commandDuration = prometheus.NewDesc("waypoint_command_duration_seconds",
	"The time from a command's start until its reply was ready.", []string{"command"}, nil)

func (s sink) traffic(report *survey.Report) {
	s.counter("keyspace_hits", "Keys that were read and had a value.", report.Traffic.Hits)
	s.counter("keyspace_misses", "Keys that were read and had none.", report.Traffic.Misses)
	s.counter("expired_keys", "Values freed because their TTL had ended.", report.Expirations)
	s.sessions(report)
	for name, latency := range report.Traffic.Commands {
		total, buckets := cumulate(latency.Counts[:], func(i int) float64 { return survey.LatencyBound(i).Seconds() })
		s <- prometheus.MustNewConstHistogram(commandDuration, total, latency.Sum.Seconds(), buckets, name)
	}
}
