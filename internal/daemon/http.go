package daemon

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
)

// attach shows the node over HTTP, and gives it to the server.
func (d *daemon) attach(h *host.Host) *observe.Observer {
	status := func() node.Status {
		s := h.Status()
		s.Ready = s.Ready && d.server.Listening()
		return s
	}
	source := observe.Source{
		Name: d.cfg.Name, ID: h.ID(), Status: status, Map: h.Map, Links: h.Links, Judge: h.Judge, WallClock: d.hooks.WallClock,
		Describe: func(r *survey.Report) {
			r.MemoryLimit, r.JournalBytes, r.Copies = h.MemoryLimit(), h.JournalBytes(), h.Copies()
		},
		HotKeyLabels: d.cfg.HotKeyLabels,
		PlainClients: d.cfg.PlainClients,
		StandsIn:     followStandIn(h),
	}
	if d.keys != nil {
		source.Asker = survey.Asker{Transport: d.keys, Scheme: "https"}
	}
	observer := observe.New(source)
	observer.Mount(&d.mux)
	d.server.Attach(h, observer)
	return observer
}

// followStandIn looks once now, so that a node that joins as a spare is known for a newcomer.
func followStandIn(h *host.Host) func() bool {
	var mu sync.Mutex
	var standIn topology.StandIn
	look := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return standIn.Look(h.Map().Regions[h.ID().Region()], h.ID(), h.Absent())
	}
	standIn.Look(h.Map().Regions[h.ID().Region()], h.ID(), nil)
	return look
}

func (d *daemon) serveHTTP() *http.Server {
	l := d.web.Listener
	if d.keys != nil {
		l = tls.NewListener(l, &tls.Config{GetConfigForClient: d.keys.WebTLS})
	}
	s := &http.Server{
		Handler:           http.NewCrossOriginProtection().Handler(http.HandlerFunc(d.guard)),
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, IdleTimeout: time.Minute,
		ConnContext: d.lobby.enter, ConnState: d.lobby.note,
		ErrorLog: slog.NewLogLogger(d.log.Handler(), slog.LevelDebug),
	}
	go s.Serve(l) //nolint:errcheck // it ends when the server is closed
	return s
}

// guard lets anyone ask for health. With keys, reading anything else takes the
// client's or the admin's password; all other methods, and all under /admin/,
// take the admin's. The metrics password is good for /metrics alone, since the
// status names hot keys.
func (d *daemon) guard(w http.ResponseWriter, r *http.Request) {
	needed := "client"
	if strings.HasPrefix(r.URL.Path, "/admin/") || r.Method != http.MethodGet && r.Method != http.MethodHead {
		needed = "admin"
	} else if r.URL.Path == "/metrics" {
		needed = "metrics"
	}
	_, password, _ := r.BasicAuth()
	health := r.URL.Path == "/healthz" || r.URL.Path == "/readyz"
	switch {
	case health:
	case d.keys == nil && !d.isOwnName(r.Host):
		// Otherwise a web page could point its own DNS name at loopback.
		http.Error(w, "without --keys, this node answers only to localhost, an IP address or its advertised name", http.StatusForbidden)
		return
	case d.keys != nil && !d.suffices([]byte(password), needed):
		w.Header().Set("WWW-Authenticate", `Basic realm="Waypoint"`)
		http.Error(w, fmt.Sprintf("this needs the %s password; Waypoint's commands take --keys DIR", needed), http.StatusUnauthorized)
		return
	}
	if !health {
		if !d.lobby.beginWork(r.Context()) {
			http.Error(w, fmt.Sprintf("this node is already answering %d HTTP requests", maxHTTPRequests), http.StatusServiceUnavailable)
			return
		}
		defer d.lobby.endWork(r.Context())
	}
	switch _, pattern := d.mux.Handler(r); {
	case pattern != "" || d.server.Attached():
		d.mux.ServeHTTP(w, r)
	case r.URL.Path == "/healthz":
		fmt.Fprintln(w, "starting")
	default:
		http.Error(w, "this node is still starting", http.StatusServiceUnavailable)
	}
}

// suffices reports whether password is the one needed, or a stronger one.
func (d *daemon) suffices(password []byte, needed string) bool {
	users := d.keys.Users()
	return d.keys.IsAdmin(password) ||
		needed != "admin" && users.LogIn(access.Default.Name, password) != nil ||
		needed == "metrics" && users.LogIn(access.Metrics.Name, password) != nil
}

func (d *daemon) isOwnName(hostPort string) bool {
	name, _, err := net.SplitHostPort(hostPort)
	return err == nil && (name == "localhost" || net.ParseIP(name) != nil) || hostPort == d.web.advertised
}
