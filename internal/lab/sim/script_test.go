package sim

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// TestScripts plays the stories in testdata/scripts, which show the protocol at work.
// Each must give the same output under several timings, and the oracle judges every answer.
// After a deliberate change, run it with -rewrite and read the difference.
//
// Regions are A, B and C, and their nodes A1, A2 and so on. A is 10 ms from B, and both
// are about 70 ms from C. The commands are:
//
//	cluster nodes=(3,3) [shards=2]
//	set at=A1 session=alice fare=420 [hold=yes]   several keys make an atomic write
//	del at=A1 session=alice fare
//	get at=A1 session=alice fare [hold]
//	wait for=1s
//	pause|resume|crash|start A1
//	cut A C                                       regions or nodes, both ways
//	heal
//
// A command prints the messages of the kinds that it lists, as in show=(requests,entries);
// see transcript.
func TestScripts(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		for seed := range *storySeeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				s := &script{w: newWorld(seed, Options{}), sessions: map[string]session{}, values: map[int]string{oracle.Miss: "(none)"}}
				datadriven.RunTest(t, path, s.do)
				s.finish()
				if err := s.w.result.Err; err != nil {
					t.Error(err)
				}
			})
		}
	})
}

// scriptKeys name the world's keys, which take the shards in turn.
var scriptKeys = []string{"fare", "hold", "seat", "cart"}

type script struct {
	w *world
	// finish lets the world heal and check itself.
	finish     func()
	transcript *transcript
	sessions   map[string]session
	// values has the script's word for each write, by its number.
	values map[int]string
	mends  []func()
}

func (s *script) do(t *testing.T, d *datadriven.TestData) string {
	defer func() {
		if cause := recover(); cause != nil {
			d.Fatalf(t, "%v", cause)
		}
	}()
	if d.Cmd == "cluster" {
		return s.boot(t, d)
	}
	s.transcript.beginCommand()
	var outcome string
	switch d.Cmd {
	case "set", "del", "get":
		outcome = s.call(t, d)
	case "wait":
		var span time.Duration
		d.ScanArgs(t, "for", &span)
		s.w.runFor(stamp.Span(span))
	case "pause":
		s.machines(d, 0)[0].pause()
	case "resume":
		s.machines(d, 0)[0].resume()
	case "crash":
		s.machines(d, 0)[0].stop(ms)
	case "start":
		s.machines(d, 0)[0].start()
		s.w.awaitReady()
	case "cut":
		a, b := s.machines(d, 0), s.machines(d, 1)
		for _, p := range slices.Concat(pipesBetween(a, b), pipesBetween(b, a)) {
			s.mends = append(s.mends, p.cut())
		}
	case "heal":
		for _, mend := range s.mends {
			mend()
		}
		s.mends = nil
	default:
		d.Fatalf(t, "%q is not a command", d.Cmd)
	}
	show, _ := d.Arg("show")
	return s.transcript.show(show.Vals) + outcome
}

func (s *script) boot(t *testing.T, d *datadriven.TestData) string {
	var nodes []int
	shards := 1
	d.ScanArgs(t, "nodes", &nodes)
	d.MaybeScanArgs(t, "shards", &shards)
	// The world stops where a story would run, and goes on to its final checks at finish.
	begin, finish := iter.Pull(func(yield func(*world) bool) {
		s.w.tell(Chaos, nodes, func(p *plan) { p.shards = shards }, func(w *world) { yield(w) })
	})
	if _, ok := begin(); !ok {
		t.Fatal(s.w.result.Err)
	}
	s.finish, s.transcript = finish, newTranscript(s.w)
	s.w.runFor(second)
	var out strings.Builder
	for r := range nodes {
		for shard, group := range s.w.groups(r) {
			fmt.Fprintf(&out, "shard %d:", shard)
			for _, replica := range group {
				fmt.Fprint(&out, " ", s.w.machine(replica.Holder.Node))
			}
			out.WriteString("\n")
		}
	}
	return out.String()
}

// machines returns those that the ith argument names.
func (s *script) machines(d *datadriven.TestData, i int) []*machine { return s.named(d.CmdArgs[i].Key) }

func (s *script) named(prefix string) []*machine {
	return slices.DeleteFunc(slices.Clone(s.w.machines), func(m *machine) bool { return !strings.HasPrefix(m.String(), prefix) })
}

func (s *script) call(t *testing.T, d *datadriven.TestData) string {
	var at, name string
	d.ScanArgs(t, "at", &at)
	d.ScanArgs(t, "session", &name)
	if _, begun := s.sessions[name]; !begun {
		s.sessions[name] = newSession()
	}
	c := &call{m: s.named(at)[0], session: s.sessions[name]}
	var values []string
	for _, arg := range d.CmdArgs {
		if key := slices.Index(scriptKeys, arg.Key); key >= 0 {
			c.keys, values = append(c.keys, key), append(values, arg.Vals...)
		}
	}
	switch {
	case d.Cmd == "del":
		s.w.keys[c.keys[0]].deletes = true
		c = s.w.issue(gateway.Op{Kind: gateway.Del}, c.keys[0], c.m, c.session, nil)
	case len(values) == 1:
		c = s.w.issue(gateway.Op{Kind: gateway.Set}, c.keys[0], c.m, c.session, nil)
	case len(values) > 1:
		c = s.w.issueAtomic(gateway.Op{Kind: gateway.Atomic}, c.keys, c.m, c.session)
	}
	for i, value := range values {
		s.values[c.write.parts()[i].number] = value
	}
	if err := s.w.ask(c).op.Err; err != nil {
		return strings.Fields(err.Error())[0]
	}
	s.sessions[name] = c.session
	if c.write != nil {
		return "OK"
	}
	var got []string
	for i, key := range c.keys {
		got = append(got, scriptKeys[key]+"="+s.values[c.got[i]])
	}
	return strings.Join(got, " ")
}
