package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/protocol/usual"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// transcript tells the messages that move a script's data. Their kinds are:
//
//	requests  an entry server's requests to replicas, and the replies
//	entries   log entries inside a group, and their acknowledgements
//	streams   committed entries, on their way to another region
//
// So that timing does not show, it leaves out heartbeats, times and repeats. It lists the
// stages of a call in the order in which they began, and each one's messages by sender.
type transcript struct {
	w      *world
	stages []*stage
	// asked has the stages that each request has been sent in, by its sender and ID.
	asked map[string][]string
	// unacknowledged has the last entry that each pipe's sender awaits a report of.
	unacknowledged map[*pipe]sentEntry
}

type stage struct {
	kind, name string
	lines      []string
}

type sentEntry struct {
	log int
	seq uint64
	// shard tells apart the groups that share a pipe.
	shard int
}

var (
	verbNames = map[wire.Verb]string{wire.Write: "write", wire.Read: "read", wire.Snapshot: "snapshot", wire.Fetch: "fetch", wire.Peek: "peek"}
	stepNames = map[wire.Step]string{wire.MarkStep: "mark", wire.CommitStep: "commit", wire.ApplyStep: "apply", wire.RetireStep: "retire"}
)

func newTranscript(w *world) *transcript {
	t := &transcript{w: w, asked: map[string][]string{}, unacknowledged: map[*pipe]sentEntry{}}
	w.tap = t.take
	return t
}

// beginCommand forgets the last one's messages. Streams stay until they are shown, since
// they leave on a timer, during whichever command then runs.
func (t *transcript) beginCommand() {
	t.stages = slices.DeleteFunc(t.stages, func(s *stage) bool { return s.kind != "streams" })
}

func (t *transcript) take(p *pipe, batch []byte) {
	var reader wire.Reader
	for len(batch) > 0 {
		shard, m, rest, err := reader.Next(batch)
		if err != nil {
			t.w.failf("bad frames: %v", err)
		}
		batch = rest
		t.message(p, shard, m)
	}
}

func (t *transcript) message(p *pipe, shard keyspace.Shard, m wire.Message) {
	switch m := m.(type) {
	case *wire.Usual:
		usual.Spell(m, func(shard keyspace.Shard, m wire.Message) { t.message(p, shard, m) })
	case *wire.UsualWrite:
		var req wire.Request
		m.SpellOut(&req)
		t.request(p, &req)
	case *wire.Ack:
		t.message(p, shard, new(m.Reply()))
	case *wire.Request:
		t.request(p, m)
	case *wire.Reply:
		if stages := t.asked[fmt.Sprint(p.to, m.ID)]; m.Outcome == wire.OK && len(stages) > 0 {
			t.add("requests", "reply to "+stages[0], p, "reply")
		}
	case *wire.Sync:
		t.sync(p, int(shard), m)
	case *wire.Append:
		t.stream(p, m)
	}
}

func (t *transcript) request(p *pipe, m *wire.Request) {
	verb, id := verbNames[m.Verb], fmt.Sprint(p.from, m.ID)
	if step, atomic := stepNames[m.Write.Step]; atomic && m.Verb == wire.Write {
		verb = step
	}
	text := verb
	for _, key := range m.Keys {
		text += " " + t.keyName(key)
	}
	// A usual read gets another ID when it is hedged.
	if what := fmt.Sprint(p.from, text); usual.IsItem(m.ID) {
		t.asked[what] = []string{verb}
	} else if len(t.asked[id]) == 0 {
		t.asked[id] = t.asked[what]
	}
	if len(t.asked[id]) > 0 {
		verb, text = verb+" again", text+", again"
	}
	t.asked[id] = append(t.asked[id], verb)
	t.add("requests", verb, p, text)
}

func (t *transcript) sync(p *pipe, shard int, m *wire.Sync) {
	for _, e := range m.Run.Entries {
		t.add("entries", "entry", p, "entry "+t.keyName(e.Key()))
		t.unacknowledged[p] = sentEntry{m.Replica, e.Seq(), shard}
	}
	if sent, waits := t.unacknowledged[p.back]; waits && sent.shard == shard && m.Held[sent.log] >= sent.seq {
		delete(t.unacknowledged, p.back)
		t.add("entries", "acknowledgement", p, "acknowledge")
	}
}

func (t *transcript) stream(p *pipe, m *wire.Append) {
	if p.from.region == p.to.region {
		return // which replica asks a peer for what depends on who got it first
	}
	for _, run := range m.Runs {
		for _, e := range run.Entries {
			t.add("streams", "", p, fmt.Sprintf("append %s, written in %c", t.keyName(e.Key()), 'A'+m.Origin))
		}
	}
}

func (t *transcript) keyName(name []byte) string {
	if i := slices.IndexFunc(t.w.keys, func(k key) bool { return bytes.Equal(k.name, name) }); i >= 0 {
		return scriptKeys[i]
	}
	return "(the atomic write's record)"
}

func (t *transcript) add(kind, name string, p *pipe, text string) {
	i := slices.IndexFunc(t.stages, func(s *stage) bool { return s.kind == kind && s.name == name })
	if i < 0 {
		i, t.stages = len(t.stages), append(t.stages, &stage{kind: kind, name: name})
	}
	t.stages[i].lines = append(t.stages[i].lines, fmt.Sprintf("%v -> %v  %s\n", p.from, p.to, text))
}

// show returns the messages of some kinds, once.
func (t *transcript) show(kinds []string) string {
	var lines []string
	for _, s := range t.stages {
		if slices.Contains(kinds, s.kind) {
			slices.Sort(s.lines)
			lines, s.lines = append(lines, slices.Compact(s.lines)...), nil
		}
	}
	return strings.Join(lines, "")
}
