// Package observe shows one node to the outside over HTTP: Prometheus metrics,
// health and readiness, its status as JSON, and a page for the whole cluster.
// All of it is read-only.
//
// The caller makes an Observer, mounts it, runs Watch, and gives each client connection a Meter.
package observe

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
	"github.com/waypoint-cache/waypoint/internal/shared/version"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

// Source is the node that is observed. Its functions must be safe for
// concurrent use.
type Source struct {
	Name string
	ID   topology.NodeID
	// Describe, unless nil, gives a Report its MemoryLimit, JournalBytes and Copies.
	Describe func(*survey.Report)
	// PlainClients is as in a survey.Report.
	PlainClients bool
	Status       func() node.Status
	// Map returns nil until the node has joined a cluster.
	Map   func() *topology.Map
	Links func() []link.Status
	Judge func(token.Token) node.Verdict
	// WallClock and Asker, which the page uses to reach other nodes, may be left
	// zero for time.Now and survey.Plain.
	WallClock func() time.Time
	Asker     survey.Asker
	// StandsIn, unless nil, is what a topology.StandIn finds.
	StandsIn func() bool
	// HotKeyLabels names hot keys in metrics. Keys may be secrets, such as session IDs.
	HotKeyLabels bool
}

// Observer serves what is known of a Source.
type Observer struct {
	source   Source
	started  time.Time
	registry *prometheus.Registry
	refusals *prometheus.CounterVec
	hot      hotKeys
	starters starters
	page     page
	recent   atomic.Pointer[survey.Recent]

	mu     sync.Mutex // guards the rest
	meters map[*Meter]struct{}
	// These are of the meters that are gone.
	closed        tokenSizes
	closedTraffic survey.Traffic
}

// New returns an Observer.
func New(source Source) *Observer {
	if source.WallClock == nil {
		source.WallClock = time.Now
	}
	if source.Asker.Transport == nil {
		source.Asker = survey.Plain()
	}
	o := &Observer{
		source: source, started: time.Now(), registry: prometheus.NewRegistry(), meters: map[*Meter]struct{}{}, page: page{source: source},
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "waypoint_errors_total", Help: "Error replies to clients, by prefix.",
		}, []string{"prefix"}),
	}
	o.recent.Store(&survey.Recent{})
	// A series that begins at its first error would hide that error from rate().
	for _, prefix := range []string{"TRYAGAIN", "TIMEOUT", "BUSY", "BADID", "BADTOKEN", "LOST", "OOM", "STALE", "CLUSTERDOWN", "MASTERDOWN", "READONLY", "NOPERM", "ERR"} {
		o.refusals.WithLabelValues(prefix)
	}
	o.registry.MustRegister(collector{o}, o.refusals, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return o
}

// Refused counts n error replies. The prefix is the server's own word, never a client's.
func (o *Observer) Refused(prefix string, n int) { o.refusals.WithLabelValues(prefix).Add(float64(n)) }

// Mount adds the Observer's paths to mux.
func (o *Observer) Mount(mux *http.ServeMux) {
	mux.Handle("GET /{$}", &o.page)
	mux.Handle("GET /metrics", promhttp.HandlerFor(o.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET "+survey.AlivePath, func(w http.ResponseWriter, _ *http.Request) {
		o.source.Status() // a node that is stuck does not get past this
		fmt.Fprintln(w, "alive")
	})
	mux.HandleFunc("GET "+survey.ReadyPath, func(w http.ResponseWriter, r *http.Request) {
		status := o.source.Status()
		if !status.Ready {
			http.Error(w, "not ready: the node is still calling its region, the clock is not agreed, or a replica does not serve yet", http.StatusServiceUnavailable)
			return
		}
		if o.source.StandsIn != nil && o.source.StandsIn() {
			http.Error(w, "not ready: a node that holds replicas is out of reach, and this one has not taken its place", http.StatusServiceUnavailable)
			return
		}
		if o.linkedOnlyByThird(r.Context(), &status) {
			http.Error(w, "not ready: this node does not hear another of its group, and the third node, which links them, must not stop", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.HandleFunc("GET "+survey.ReportPath, o.serveReport)
	mux.HandleFunc("GET "+survey.MapPath, func(w http.ResponseWriter, _ *http.Request) {
		if m := o.source.Map(); m != nil {
			writeJSON(w, m)
		} else {
			notJoined(w)
		}
	})
}

func (o *Observer) serveReport(w http.ResponseWriter, r *http.Request) {
	report := o.report()
	if text := r.URL.Query().Get(survey.TokenParameter); text != "" {
		t, err := token.Parse([]byte(text))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		report.Verdict = o.source.Judge(t)
	}
	writeJSON(w, report)
}

func notJoined(w http.ResponseWriter) {
	http.Error(w, "this node has not joined a cluster yet", http.StatusServiceUnavailable)
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	_ = json.NewEncoder(w).Encode(v) // it fails only if the asker has gone
}

func (o *Observer) report() *survey.Report {
	sizes, clients := o.readMeters()
	report := &survey.Report{
		Name: o.source.Name, Version: version.String(), Status: o.source.Status(), Wall: o.source.WallClock(),
		Started: o.started, Links: o.source.Links(), Recent: *o.recent.Load(),
		PlainClients: o.source.PlainClients,
		Clients:      clients, Traffic: o.Traffic(), HotKeys: o.hot.top(time.Now()), LargestToken: int(sizes.largest.Load()),
	}
	if o.source.Describe != nil {
		o.source.Describe(report)
	}
	return report
}
