package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// A record is gzipped lines of JSON: a header, the calls in the order that they
// ended, and a trailer.
type line struct {
	Header *header `json:"header,omitempty"`
	*Call
	Trailer *trailer `json:"trailer,omitempty"`
}

type header struct {
	Index, Recorders int
	Start            int64 // in Unix seconds
	Nodes            []clusterfile.Node
}

type trailer struct {
	Ran span
	// Stalls are when the recorder's machine kept it from running.
	Stalls []span
	// Pings has those that came from each other recorder, in the order that they came.
	Pings map[int][]ping
	Steps []step
	// Scopes has those that the recorder came to use.
	Scopes []scope
	// Watched is what its watch was told.
	Watched []*stretch
	// Listened is what its subscribers and its tracking connection were.
	Listened listened
}

// ping has when a message left by its sender's clock, and came by its receiver's.
type ping struct{ Sent, Received micros }

// step is a jump of the host's wall clock, which then is Ahead of the recorder's.
type step struct {
	Within span
	Ahead  micros
}

// micros is a time since the run's start, by one recorder's monotonic clock, or a
// length of time.
type micros int64

const second micros = 1e6

func inMicros(d time.Duration) micros { return micros(d.Microseconds()) }
func (m micros) String() string       { return (time.Duration(m) * time.Microsecond).String() }

type span struct{ From, To micros }

func (s span) meets(o span) bool { return s.From <= o.To && o.From <= s.To }

// ref names a call, and so also the value that it wrote. It is unique in a run.
type ref int64

// What a read can get besides a write's value.
const (
	miss    ref = 0
	corrupt ref = -1
)

type kind string

const (
	get      kind = "get"      // a read; one of several keys is a snapshot
	watch    kind = "watch"    // a new session's read of the latest rounds
	readBack kind = "readback" // a read after the load, with every session's token
	listing  kind = "listing"  // a whole SCAN, which gets the write of each key that it lists
	set      kind = "set"
	del      kind = "del"
	fill     kind = "fill"  // of a key that nobody had written when it was missed
	merge    kind = "merge" // changes nothing
	resend   kind = "copy"  // a late copy of a write, which must change nothing
	pin      kind = "pin"   // gets a region's mark, which then covers its token
	barrier  kind = "sync"  // comes after a mark's pin, if any, and the calls that it must cover
)

// The calls of shoppers, each on one key.
const (
	addition   kind = "add"       // a decision that gets its tally's new size
	repetition kind = "again"     // a copy of the addition that it comes after
	look       kind = "look"      // a decision that only gets the size
	peek       kind = "peek"      // an ordinary read of the size
	inventory  kind = "inventory" // an ordinary read of a cart's items
	note       kind = "note"      // an ordinary write
	hearsay    kind = "hearsay"   // a read of the note that has a size of the tally
	lookUp     kind = "lookup"    // gets 1 if an item's note is there
	hold       kind = "hold"      // gets the seat's holder, or 0 and the seat
	lease      kind = "lease"     // a hold that ends by its TTL
	release    kind = "release"   // gets 1 if it ends the hold that it comes after
	pass       kind = "pass"      // a plain decision that sets a baton, or takes it, and gets 1 if it does
	guarded    kind = "guarded"   // a plain read that gets 1 if the note of a baton's giver is there
	twins      kind = "twins"     // a snapshot of a tally and its twin, whose sizes are its Items
)

func (k kind) shops() bool {
	return slices.Contains([]kind{addition, repetition, look, peek, inventory, note, hearsay, lookUp, hold, lease, release, pass, guarded, twins}, k)
}

// decides reports whether the key's home answers, wherever that is at the time.
func (k kind) decides() bool {
	return slices.Contains([]kind{addition, repetition, look, note, hold, lease, release, pass}, k)
}

// timed reports whether the limit of a read holds.
func (k kind) timed() bool { return k.reads() || k.shops() && !k.decides() }

func (k kind) reads() bool  { return k == get || k == watch || k == readBack }
func (k kind) writes() bool { return k == set || k == del || k == fill }

// Call is one command with all its retries.
type Call struct {
	ID      ref  `json:"id"`
	Session int  `json:"s"`
	Kind    kind `json:"kind"`
	Plain   bool `json:"plain,omitempty"`
	// Copied says that a client answered it from its local copies.
	Copied bool `json:"copied,omitempty"`
	// After has the calls whose tokens this one carried. For a plain command it is
	// the last that was answered on the connection.
	After []ref    `json:"after,omitempty"`
	Keys  []string `json:"keys,omitempty"`
	Got   []ref    `json:"got,omitempty"`
	// Number and Items are what a shopper's call got.
	Number int64 `json:"number,omitempty"`
	Items  []ref `json:"items,omitempty"`
	// Last is the last part of the atomic write that this call is a part of.
	Last ref `json:"last,omitempty"`
	// Token is the length of the token in the reply.
	Token int `json:"token,omitempty"`
	// Stuck means that it was retried until the end of the run, in vain.
	Stuck bool  `json:"stuck,omitempty"`
	Tries []try `json:"tries"`
}

// try is one sending of a command.
type try struct {
	Node int    `json:"n"`
	At   micros `json:"at"`
	Took micros `json:"us"`
	// Outcome is empty for an answer, one of the words below, or an error reply.
	Outcome string `json:"err,omitempty"`
}

const (
	silent    = "silent"
	broken    = "broken" // no connection, or it ended
	malformed = "malformed"
)

func (t try) span() span { return span{t.At, t.At + t.Took} }

// retryable reports whether the call's last try may be cured by another.
func (c *Call) retryable() bool {
	word, _, _ := strings.Cut(c.last().Outcome, " ")
	if c.Kind.shops() && strings.Contains(c.last().Outcome, "waypoint home set") { // see shopRow
		return true
	}
	return word == silent || word == broken || word == "TRYAGAIN" || word == "BUSY" || c.Plain && (word == "CLUSTERDOWN" || (word == "TIMEOUT" || word == "MASTERDOWN") && (c.Kind.writes() || c.Kind.decides()))
}

func (c *Call) last() try      { return c.Tries[len(c.Tries)-1] }
func (c *Call) answered() bool { return c.last().Outcome == "" }
func (c *Call) began() micros  { return c.Tries[0].At }
func (c *Call) ended() micros  { return c.last().span().To }

// recordWriter may be used concurrently. Its first error comes from close.
type recordWriter struct {
	mu   sync.Mutex
	file *os.File
	zip  *gzip.Writer
	err  error
}

func createRecord(path string) (*recordWriter, error) {
	file, err := os.Create(path)
	return &recordWriter{file: file, zip: gzip.NewWriter(file)}, err
}

func (w *recordWriter) add(l line) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.zip).Encode(l)
	}
}

func (w *recordWriter) close() error { return errors.Join(w.err, w.zip.Close(), w.file.Close()) }

type record struct {
	header
	trailer
	calls []*Call
}

func readRecord(path string) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unzip, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s is no record: %w", path, err)
	}
	r, lines := &record{}, json.NewDecoder(unzip)
	for {
		var l line
		switch err := lines.Decode(&l); {
		case err != nil:
			return nil, fmt.Errorf("%s is not whole, as when its recorder was killed: %w", path, err)
		case l.Header != nil:
			r.header = *l.Header
		case l.Trailer != nil:
			r.trailer = *l.Trailer
			return r, nil
		case l.Call == nil || !l.wellFormed(len(r.Nodes)):
			return nil, fmt.Errorf("%s: call %d is malformed", path, len(r.calls)+1)
		default:
			r.calls = append(r.calls, l.Call)
		}
	}
}

func (c *Call) wellFormed(nodes int) bool {
	for _, t := range c.Tries {
		if t.Node < 0 || t.Node >= nodes {
			return false
		}
	}
	if (c.Kind == repetition || c.Kind == release) && len(c.After) != 1 {
		return false
	}
	return len(c.Tries) > 0 && len(c.Got) <= len(c.Keys) && (!c.Kind.writes() && !c.Kind.shops() || len(c.Keys) == 1)
}
