// Package survey asks every node of a cluster how it is, and works out from the
// answers what an operator should know. "waypoint status" and the status page
// both show its Overview.
package survey

import (
	"strconv"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

// The paths at which a node serves its health, its readiness, its Report and its topology.Map.
const (
	AlivePath  = "/healthz"
	ReadyPath  = "/readyz"
	ReportPath = "/status.json"
	MapPath    = "/topology.json"
)

// TokenParameter in the query of ReportPath asks for the Report's Verdict on a token.
const TokenParameter = "token"

// Report is one node's account of itself.
type Report struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	// Wall is the machine's clock, where Status.Now is cluster time.
	Wall time.Time `json:"wall"`
	// Started is when its counters were zero.
	Started time.Time `json:"started"`
	node.Status
	MemoryLimit int64         `json:"memory_limit_bytes"`
	Links       []link.Status `json:"links"`
	Clients     int           `json:"clients"`
	HotKeys     []HotKey      `json:"hot_keys"`
	Traffic     Traffic       `json:"traffic"`
	Recent      Recent        `json:"recent"`
	Verdict     node.Verdict  `json:"verdict,omitzero"`
	// JournalBytes is the size of the journal, and Copies how far the node is with those that it takes.
	JournalBytes int64       `json:"journal_bytes"`
	Copies       node.Copies `json:"copies,omitzero"`
	// PlainClients says that the node has keys, but takes clients without TLS.
	PlainClients bool `json:"plain_clients,omitempty"`
	// LargestToken is in bytes, before text encoding.
	LargestToken int `json:"largest_token_bytes"`
}

// HotKey is a key that takes a large share of the commands that enter at a node.
type HotKey struct {
	// Key is Printable.
	Key       string  `json:"key"`
	PerSecond float64 `json:"per_second"`
}

// Printable escapes whatever in s a terminal would not show as text.
func Printable(s string) string {
	for _, r := range s {
		if r == '\uFFFD' || !strconv.IsPrint(r) {
			return strconv.Quote(s)
		}
	}
	return s
}
