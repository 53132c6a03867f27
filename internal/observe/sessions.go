package observe

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

const (
	// Names become labels of metrics, so only the first maxClientNames are told apart.
	maxClientNames  = 200
	shownNameBytes  = 64
	unnamed, others = "(unnamed)", "(others)"
)

// starters counts the sessions that clients of each name have begun. A service that
// begins sessions although no task starts there is dropping tokens.
type starters struct {
	mu     sync.Mutex // guards byName
	byName map[string]*starts
}

type starts struct{ all, synced atomic.Uint64 }

func (s *starters) named(name string) *starts {
	name = cmp.Or(name[:min(len(name), shownNameBytes)], unnamed)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName == nil {
		s.byName = map[string]*starts{}
	}
	if s.byName[name] == nil && len(s.byName) >= maxClientNames {
		name = others
	}
	if s.byName[name] == nil {
		s.byName[name] = new(starts)
	}
	return s.byName[name]
}

func (s *starters) read() map[string]survey.Sessions {
	s.mu.Lock()
	defer s.mu.Unlock()
	counts := make(map[string]survey.Sessions, len(s.byName))
	for name, n := range s.byName {
		counts[name] = survey.Sessions{Synced: n.synced.Load(), Started: n.all.Load()}
	}
	return counts
}

// SessionsStarted counts calls that came with no past, from a client of that name.
// Only the connection's goroutine may call it, and SessionSynced.
func (m *Meter) SessionsStarted(client string, n int) {
	if n > 0 {
		m.startsOf(client).all.Add(uint64(n))
	}
}

// SessionSynced counts one of those that asks every region for its latest writes.
func (m *Meter) SessionSynced(client string) { m.startsOf(client).synced.Add(1) }

func (m *Meter) startsOf(client string) *starts {
	if m.starts == nil || m.client != client {
		m.client, m.starts = client, m.observer.starters.named(client)
	}
	return m.starts
}

func (s sink) sessions(report *survey.Report) {
	for name, n := range report.Traffic.Sessions {
		s.put(prometheus.CounterValue, "sessions_started_total", "Calls that came with no past.", float64(n.Started), "client", name)
		s.put(prometheus.CounterValue, "sessions_synced_total", "Those that began by asking every region for its latest writes.", float64(n.Synced), "client", name)
	}
}
