package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

// The nodes of a story, by the first of each region. Each region has one recorder,
// which makes the calls of the sessions that are numbered as its nodes.
const east, west, south = 0, 3, 6

const ms = second / 1000

// story is a record written by hand. Each call takes 1 ms, and comes 10 ms after the last.
type story struct {
	calls  []*Call
	now    micros
	faults string
	stalls []span
	// watched is what each recorder's watch was told.
	watched  []*stretch
	listened listened
	setting
	// final has what the reading back finds, where that is not the key's last write.
	final map[string][3]*Call
}

func (s *story) add(k kind, node int, after *Call, keys ...string) *Call {
	s.now += 10 * ms
	c := &Call{ID: ref(len(s.calls) + 1), Session: node, Kind: k, Keys: keys, Token: 60, Tries: []try{{Node: node, At: s.now, Took: ms}}}
	if after != nil {
		c.After = []ref{after.ID}
	}
	s.calls = append(s.calls, c)
	return c
}

func valueOf(w *Call) ref {
	if w == nil || w.Kind == del {
		return miss
	}
	return w.ID
}

// get reads the keys, given with spaces between them, and gets those writes' values.
func (s *story) get(node int, after *Call, keys string, writes ...*Call) *Call {
	c := s.add(get, node, after, strings.Fields(keys)...)
	for _, w := range writes {
		c.Got = append(c.Got, valueOf(w))
	}
	return c
}

func (s *story) refuse(node int, after *Call) *Call {
	c := s.get(node, after, "k")
	c.Tries[0].Outcome = "TRYAGAIN later"
	return c
}

// fault begins now.
func (s *story) fault(length micros, words string) {
	s.faults += fmt.Sprintln(float64(s.wall(s.now))/1e6, float64(s.wall(s.now+length))/1e6, words)
}

func (s *story) readBack() {
	last, all := map[string]*Call{}, s.add(merge, east, nil)
	for _, c := range s.calls {
		if c.Kind.writes() && c.answered() {
			if last[c.Keys[0]] = c; !c.Plain {
				all.After = append(all.After, c.ID)
			}
		}
	}
	for key, w := range last {
		found, planted := s.final[key]
		if !planted {
			found = [3]*Call{w, w, w}
		}
		for i, node := range []int{east, west, south} {
			s.get(node, all, key, found[i]).Kind = readBack
		}
	}
}

func (s *story) save(t *testing.T) *checkCommand {
	t.Helper()
	var nodes []clusterfile.Node
	for i := range 9 {
		region := []string{"east", "west", "south"}[i/3]
		nodes = append(nodes, clusterfile.Node{Name: fmt.Sprint(region, i%3), Region: region, Zone: fmt.Sprint(i % 3), Addr: fmt.Sprint("host", i, ":1")})
	}
	check := &checkCommand{Faults: []byte(s.faults), Skew: s.skew}
	for index := range 3 {
		path := filepath.Join(t.TempDir(), "record")
		w, err := createRecord(path)
		if err != nil {
			t.Fatal(err)
		}
		w.add(line{Header: &header{Index: index, Recorders: 3, Nodes: nodes}})
		for _, c := range s.calls {
			if c.Session/3 == index {
				w.add(line{Call: s.asRecorded(index, c)})
			}
		}
		end := s.trailer(index, s.stalls, s.now)
		end.Watched, end.Listened = s.watched, s.listened
		w.add(line{Trailer: end})
		if err := w.close(); err != nil {
			t.Fatal(err)
		}
		check.Records = append(check.Records, path)
	}
	return check
}

func only(p promise) []promise { return []promise{p} }

var stories = []struct {
	name   string
	broken []promise
	tell   func(s *story)
}{
	{"a session outside the past may see anything", nil, func(s *story) {
		old := s.add(set, east, nil, "k")
		s.add(set, east, old, "k")
		s.get(west, s.get(west, nil, "k", nil), "k", old)
	}},
	{"an unacknowledged write may land or not", nil, func(s *story) {
		old := s.add(set, east, nil, "j")
		w := s.add(set, east, old, "k")
		w.Tries[0].Outcome = silent
		s.get(east, s.get(east, s.add(set, east, old, "i"), "k", nil), "k", w)
	}},
	{"an unacknowledged write that was seen stays", only(causal), func(s *story) {
		w := s.add(set, east, nil, "k")
		w.Tries[0].Outcome = silent
		s.get(east, s.get(east, nil, "k", w), "k", nil)
	}},
	{"a clock that is behind does no harm", nil, func(s *story) {
		w := s.add(set, east, nil, "k")
		s.get(west, w, "k", w).Tries[0].At = -second
	}},
	{"a lost write", []promise{durable, agreed}, func(s *story) {
		w := s.add(set, east, nil, "k")
		s.final["k"] = [3]*Call{w, nil, w}
	}},
	{"a lost overwrite", only(durable), func(s *story) {
		w := s.add(set, east, nil, "k")
		s.add(set, east, w, "k")
		s.final["k"] = [3]*Call{w, w, w}
	}},
	{"a lost plain write", only(durable), func(s *story) {
		s.add(set, east, nil, "k").Plain = true
		s.final["k"] = [3]*Call{}
	}},
	{"half of an atomic write", only(snapshots), func(s *story) {
		first := s.add(set, east, nil, "j")
		first.Last = s.add(set, east, first, "k").ID
		s.get(west, nil, "j k", first, nil)
	}},
	{"a stale read", only(causal), func(s *story) {
		old := s.add(set, east, nil, "k")
		s.get(west, s.add(set, east, old, "k"), "k", old)
	}},
	{"a missing dependency", only(causal), func(s *story) {
		w := s.add(set, east, s.add(set, east, nil, "j"), "k")
		s.get(west, s.get(west, nil, "k", w), "j", nil)
	}},
	{"a missing dependency of a delete", only(causal), func(s *story) {
		w := s.add(set, east, nil, "k")
		s.add(del, east, s.add(set, east, w, "j"), "k")
		s.get(west, s.get(west, w, "k", nil), "j", nil)
	}},
	{"a merged branch is forgotten", only(causal), func(s *story) {
		a, b := s.add(set, east, nil, "j"), s.add(set, east+1, nil, "k")
		m := s.add(merge, east, a)
		m.After = append(m.After, b.ID)
		s.get(east, m, "k", nil)
	}},
	{"a deleted value returns", only(causal), func(s *story) {
		w := s.add(set, east, nil, "k")
		s.get(east, s.add(del, east, w, "k"), "k", w)
	}},
	{"a concurrent delete explains a miss", nil, func(s *story) {
		w := s.add(set, east, nil, "k")
		s.add(del, west, nil, "k")
		s.get(east, w, "k", nil)
	}},
	{"a replaced delete does not", only(causal), func(s *story) {
		d := s.add(del, east, s.add(del, east, nil, "k"), "k")
		s.get(east, s.add(set, east, d, "k"), "k", nil)
	}},
	{"nor does a later one", only(causal), func(s *story) {
		s.get(east, s.add(set, east, nil, "k"), "k", nil)
		s.add(del, east, nil, "k")
	}},
	{"a delete by a recorder whose clock leads explains a miss", nil, func(s *story) { s.missAndDelete(south, west, 0) }},
	{"as does one by a recorder whose clock lags", nil, func(s *story) { s.missAndDelete(west, south, 0) }},
	{"but not the first, if it came later", only(causal), func(s *story) { s.missAndDelete(south, west, s.reach()) }},
	{"nor the second", only(causal), func(s *story) { s.missAndDelete(west, south, s.reach()) }},
	{"another key's value", only(causal), func(s *story) { s.get(east, nil, "k", s.add(set, east, nil, "j")) }},
	{"a corrupt value", only(causal), func(s *story) { s.get(east, nil, "k").Got = []ref{corrupt} }},
	{"a value from the future", only(causal), func(s *story) {
		r := s.get(east, nil, "k")
		r.Got = []ref{s.add(set, east, r, "k").ID}
	}},
	{"a fill loses", nil, func(s *story) {
		w := s.add(set, east, nil, "k")
		s.get(east, s.add(fill, east, w, "k"), "k", w)
		s.final["k"] = [3]*Call{w, w, w}
	}},
	{"a fill beats a delete", []promise{durable, causal}, func(s *story) {
		f := s.add(fill, east, s.add(del, east, nil, "k"), "k")
		s.get(east, f, "k", f)
	}},
	{"a torn snapshot", only(snapshots), func(s *story) {
		old := s.add(set, east, nil, "j")
		s.get(west, nil, "j k", old, s.add(set, east, s.add(set, east, old, "j"), "k"))
	}},
	{"a plain read that is not fresh", only(fresh), func(s *story) {
		s.add(set, east, nil, "k")
		s.get(east+1, nil, "k", nil).Plain = true
	}},
	{"a scan that omits a key", only(fresh), func(s *story) {
		w := s.add(set, east, nil, "j")
		s.add(set, east, w, "k")
		scan := s.get(east+1, nil, "j k", w, nil)
		scan.Kind, scan.Plain = listing, true
	}},
	{"nor is one fresh that misses another recorder's write", only(fresh), func(s *story) {
		s.add(set, east, nil, "k").Session = west
		s.now += s.reach()
		s.get(east+1, nil, "k", nil).Plain = true
	}},
	{"but it may overlap that write", nil, func(s *story) {
		w := s.add(set, east, nil, "k")
		w.Session, w.Tries[0].Took = west, 11*ms
		s.get(east+1, nil, "k", nil).Plain = true
	}},
	{"a plain read need not see other regions", nil, func(s *story) {
		s.add(set, east, s.add(set, west, nil, "j"), "k")
		s.now += second
		s.get(east+1, nil, "j k", nil, nil).Plain = true
	}},
	{"two orders", only(oneOrder), func(s *story) {
		a, b := s.add(set, east, nil, "k"), s.add(set, west, nil, "k")
		s.get(east, a, "k", b)
		s.get(west, b, "k", a)
	}},
	{"a long token", only(tokenSize), func(s *story) { s.add(merge, east, nil).Token = 172 }},
	{"an abort, even on a victim", only(noAbort), func(s *story) {
		s.fault(second, "kill east0")
		s.refuse(east, nil).Tries[0].Outcome = "LOST for good"
	}},
	{"a refusal without end", only(noAbort), func(s *story) {
		s.fault(second, "kill east0")
		s.refuse(east, nil).Stuck = true
	}},
	{"a slow read", only(inTime), func(s *story) { s.get(east, nil, "k", nil).Tries[0].Took = 101 * ms }},
	{"a slow read in a stall", nil, func(s *story) {
		s.stalls = []span{{20 * ms, 50 * ms}}
		s.get(east, nil, "k", nil).Tries[0].Took = 101 * ms
	}},
	{"a read that is slow beyond its stall", only(inTime), func(s *story) {
		s.stalls = []span{{20 * ms, 50 * ms}}
		s.get(east, nil, "k", nil).Tries[0].Took = 131 * ms
	}},
	{"a stall is timed by its own recorder", nil, func(s *story) {
		s.stalls = []span{{20 * ms, 50 * ms}}
		s.get(west, nil, "k", nil).Tries[0].Took = 101 * ms
	}},
	{"victims may refuse", nil, func(s *story) {
		s.fault(second, "power host1 west/2")
		s.refuse(east+1, nil).Tries[0].Took = second
		s.refuse(west+2, nil)
	}},
	{"their neighbours may not", only(served), func(s *story) {
		s.fault(second, "pause east1")
		s.refuse(east, nil)
	}},
	{"unless two zones are out", nil, func(s *story) {
		s.fault(second, "pause east1 east2")
		s.refuse(east, nil)
	}},
	{"nor may a victim afterwards", only(served), func(s *story) {
		s.fault(second, "pause east1")
		s.now += 2 * second
		s.refuse(east+1, nil)
	}},
	{"a far victim may refuse from first to last", nil, func(s *story) {
		s.fault(second, "pause west0 south0")
		s.refuse(west, nil)
		s.refuse(south, nil)
		s.now = second - 30*ms
		s.refuse(west, nil)
		s.refuse(south, nil)
	}},
	{"but not before", only(served), func(s *story) {
		s.refuse(west, nil)
		s.now += s.reach()
		s.fault(second, "pause west0")
	}},
	{"nor after", only(served), func(s *story) {
		s.fault(second, "pause south0")
		s.now += second + s.reach()
		s.refuse(south, nil)
	}},
	{"a cut refuses those that cross it", nil, func(s *story) {
		s.fault(9*second, "cut east")
		s.refuse(south, s.add(set, west, nil, "i"))
		s.now += 3 * second
		s.refuse(east, s.add(set, west, nil, "j"))
		s.refuse(south, s.add(merge, west, s.add(set, east, nil, "k")))
	}},
	{"but within the limit", only(inTime), func(s *story) {
		s.fault(9*second, "cut east")
		s.refuse(east, s.add(set, west, nil, "k")).Tries[0].Took = 120 * ms
	}},
	{"never those that stay", only(served), func(s *story) {
		s.fault(9*second, "cut east")
		s.refuse(east, s.add(set, east+1, nil, "k"))
	}},
	{"nor those between connected regions, after a second", only(served), func(s *story) {
		s.fault(9*second, "cut east")
		s.now += 2 * second
		s.refuse(south, s.add(set, west, nil, "k"))
	}},
	{"nor those that crossed long before it", only(served), func(s *story) {
		w := s.add(set, west, nil, "k")
		s.now += second + s.reach()
		s.fault(9*second, "cut east")
		s.refuse(east, w)
	}},
	{"a stale read of a scope", only(causal), func(s *story) {
		old := s.add(set, west, nil, "w:|k")
		s.get(east, s.add(set, east, old, "w:|k"), "w:|k", old)
	}},
	{"a snapshot that is torn between scopes", only(spanning), func(s *story) {
		s.get(south, nil, "w:|j k", nil, s.add(set, east, s.add(set, east, nil, "w:|j"), "k"))
	}},
	{"a far plain read that is not fresh", only(fresh), func(s *story) {
		s.add(set, west, nil, "ws:|k").Session = east
		s.get(east, nil, "ws:|k", nil).Plain = true
	}},
	{"it need not see a scope's other regions", nil, func(s *story) {
		s.add(set, south, nil, "ws:|j").Session = east
		s.add(set, east, nil, "ws:|k")
		s.get(east, nil, "ws:|j ws:|k", nil, nil).Plain = true
	}},
	{"a scope's key is listed in its regions alone", nil, func(s *story) { s.listScope(true, false) }},
	{"one that is listed elsewhere", only(confined), func(s *story) { s.listScope(true, true) }},
	{"one that is not listed", only(fresh), func(s *story) { s.listScope(false, false) }},
	{"a far read may take a trip", nil, func(s *story) { s.get(east, nil, "w:|k", nil).Tries[0].Took = 2100 * ms }},
	{"but no longer", only(inTime), func(s *story) { s.get(east, nil, "w:|k", nil).Tries[0].Took = 2101 * ms }},
	{"nor may one in the scope's region", only(inTime), func(s *story) { s.get(west, nil, "w:|k", nil).Tries[0].Took = 101 * ms }},
	{"a far call is refused behind a cut", nil, func(s *story) {
		s.fault(9*second, "cut west")
		s.now += 2 * second
		s.refuse(east, nil).Keys[0] = "w:|k"
	}},
	{"but not one in the scope's region", only(served), func(s *story) {
		s.fault(9*second, "cut west")
		s.refuse(west, nil).Keys[0] = "w:|k"
	}},
	{"nor for a third region's cut", only(served), func(s *story) {
		s.fault(9*second, "cut south")
		s.now += 2 * second
		s.refuse(east, nil).Keys[0] = "w:|k"
	}},
	{"nor for one node of the scope", only(served), func(s *story) {
		s.fault(9*second, "pause west0")
		s.refuse(east, nil).Keys[0] = "w:|k"
	}},
	{"converging in time", nil, func(s *story) { s.divergeFor(east, 5900*ms) }},
	{"converging late", only(converged), func(s *story) { s.divergeFor(east, 6100*ms) }},
	{"converging just in time, far from the faults' clock", nil, func(s *story) { s.divergeFor(south, 5989*ms) }},
	{"converging late there", only(converged), func(s *story) { s.divergeFor(south, 5990*ms+s.reach()) }},
	{"converging just in time after a write", nil, func(s *story) { s.divergeAfterWrite(second - ms) }},
	{"converging late after a write", only(converged), func(s *story) { s.divergeAfterWrite(second + s.reach()) }},
	{"never converging", only(agreed), func(s *story) {
		a, b := s.add(set, east, nil, "k"), s.add(set, west, nil, "j")
		c := s.add(set, west, b, "k")
		c.Tries[0].Outcome = silent
		s.final["k"] = [3]*Call{a, c, c}
	}},
}

// listScope lists a new key of the west's scope there, and in the east.
func (s *story) listScope(inWest, inEast bool) {
	w := s.add(set, west, nil, "w:|k")
	for node, listed := range map[int]bool{west: inWest, east: inEast} {
		scan := s.get(node, nil, "w:|k", map[bool]*Call{true: w}[listed])
		scan.Kind, scan.Plain = listing, true
	}
}

// divergeFor has regions differ for so long from the start of a cut of 5 s.
func (s *story) divergeFor(watcher int, length micros) {
	s.fault(5*second, "cut east")
	loser := s.add(set, east, nil, "r0")
	s.add(set, west, nil, "r0")
	s.now = length
	s.get(watcher, nil, "r0", loser).Kind = watch
}

// divergeAfterWrite has a region lack another's write for so long after it ended.
func (s *story) divergeAfterWrite(length micros) {
	ended := s.add(set, south, nil, "r0").ended()
	s.get(west, nil, "r0", nil).Kind = watch
	s.calls[1].Tries[0].At = ended + length
}

// missAndDelete has a reader miss its own write, and a delete begin so long after that ended.
func (s *story) missAndDelete(reader, deleter int, gap micros) {
	read := s.get(reader, s.add(set, reader, nil, "k"), "k", nil)
	s.add(del, deleter, nil, "k").Tries[0].At = read.ended() + gap
	s.now += gap
}

func TestPlantedViolations(t *testing.T) {
	for name, setting := range settings {
		t.Run(name, func(t *testing.T) { tellStories(t, setting) })
	}
}

func tellStories(t *testing.T, setting setting) {
	for _, c := range stories {
		t.Run(c.name, func(t *testing.T) {
			s := &story{final: map[string][3]*Call{}, setting: setting}
			c.tell(s)
			s.readBack()
			r, err := s.save(t).judge()
			if err != nil {
				t.Fatal(err)
			}
			for p := range promises {
				if want := slices.Contains(c.broken, p); want != (r.verdict[p].broken > 0) {
					t.Errorf("%q: want broken = %v, got %+v", wording[p][0], want, r.verdict[p])
				}
			}
		})
	}
}

func TestWhatWasNotCheckedDoesNotPass(t *testing.T) {
	s := &story{}
	s.add(set, east, nil, "k")
	r, err := s.save(t).judge()
	if err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	if r.print(&out) || r.verdict[durable].broken == 0 || !strings.Contains(out.String(), "NOT CHECKED") {
		t.Errorf("a write that was never read back passed:\n%s", &out)
	}
}

func TestOverOnePercentExcusedIsNoPass(t *testing.T) {
	for reads, inconclusive := range map[int]bool{99: true, 100: false} {
		s := &story{stalls: []span{{5 * ms, 15 * ms}}}
		s.get(east, nil, "k", nil).Tries[0].Took = 101 * ms
		for range reads - 1 {
			s.get(east, nil, "k", nil)
		}
		r, err := s.save(t).judge()
		if err != nil {
			t.Fatal(err)
		}
		var out bytes.Buffer
		r.print(&out)
		if strings.Contains(out.String(), "INCONCLUSIVE") != inconclusive {
			t.Errorf("one of %d reads was excused:\n%s", reads, &out)
		}
	}
}

func TestBadInputIsNamed(t *testing.T) {
	for want, spoil := range map[string]func(c *checkCommand) error{
		"2 records are given": func(c *checkCommand) error { c.Records = c.Records[1:]; return nil },
		"given twice":         func(c *checkCommand) error { c.Records[0] = c.Records[1]; return nil },
		"not whole":           func(c *checkCommand) error { return os.Truncate(c.Records[0], 60) },
		"is no node":          func(c *checkCommand) error { c.Faults = []byte("1 2 kill north"); return nil },
		"in order":            func(c *checkCommand) error { c.Faults = []byte("2 1 kill east0"); return nil },
		"want FROM TO":        func(c *checkCommand) error { c.Faults = []byte("1 2 melt east0"); return nil },
	} {
		check := new(story).save(t)
		if err := spoil(check); err != nil {
			t.Fatal(err)
		}
		if _, err := check.judge(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %q, got %v", want, err)
		}
	}
}
