package observe

import (
	"context"
	_ "embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"bytes": survey.Bytes,
	"comma": func(n int) string { return humanize.Comma(int64(n)) },
}).Parse(pageSource))

// page shows the whole cluster. It has no script: the browser reloads it.
type page struct {
	source Source

	mu       sync.Mutex // guards the rest
	taken    time.Time
	overview *survey.Overview
	nodes    []nodeRow
	reports  map[topology.NodeID]*survey.Report
}

func (p *page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m := p.source.Map()
	if m == nil {
		notJoined(w)
		return
	}
	// However many people watch, the cluster is asked at most once a second.
	p.mu.Lock()
	if time.Since(p.taken) > time.Second {
		s := p.source.Asker.Collect(context.WithoutCancel(r.Context()), m)
		p.overview, p.nodes = s.Overview(), listNodes(s, p.reports)
		p.reports, p.taken = s.Reports, time.Now()
	}
	data := struct {
		*survey.Overview
		Nodes []nodeRow
		Node  string
		Taken time.Time
	}{p.overview, p.nodes, p.source.Name, p.taken.UTC()}
	p.mu.Unlock()

	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
	w.Header().Set("Cache-Control", "no-store")
	_ = pageTemplate.Execute(w, data) // it fails only if the browser has gone
}
