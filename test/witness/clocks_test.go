package main

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// setting is the clocks and the network under which a story is recorded. The story
// itself is told in true time.
type setting struct {
	// lead is by how much a recorder's clock is ahead at a true time.
	lead func(recorder int, t micros) micros
	// delay is the least time that a ping takes, and lost when none arrives.
	delay func(from, to int) micros
	lost  span
	// Recorder 0's wall clock jumps so far, half a second into the story.
	jump micros
	skew *time.Duration
	// doubt is the most by which the check may misjudge a time, beyond 2 ms.
	doubt micros
}

func apart(by micros) func(int, micros) micros {
	return func(recorder int, _ micros) micros { return []micros{0, by, -by}[recorder] - by/3 }
}

// lopsided makes the middle of a round trip a bad guess.
func lopsided(from, to int) micros {
	if from < to {
		return 60 * ms
	}
	return 5 * ms
}

var settings = map[string]setting{
	"one clock":         {},
	"190 ms apart":      {lead: apart(190 * ms)},
	"minutes apart":     {lead: apart(600 * second)},
	"far and lopsided":  {lead: apart(190 * ms), delay: lopsided, doubt: 60 * ms},
	"far, with a skew":  {lead: apart(ms / 2), delay: lopsided, skew: new(time.Millisecond), doubt: 2 * ms},
	"too large a skew":  {lead: apart(190 * ms), skew: new(time.Minute)},
	"unheard for 5 s":   {lead: apart(3 * second), lost: span{0, 5 * second}, doubt: 3 * ms},
	"a wall clock step": {lead: apart(190 * ms), jump: 3600 * second},
	"and one back":      {lead: apart(190 * ms), jump: -1800 * second},
	"drifting": {doubt: 2 * ms, lead: func(recorder int, t micros) micros {
		return []micros{0, 1, -1}[recorder] * (second + t/2000)
	}},
}

// reach is how far apart two recorders' calls must be for their order to be known.
func (s setting) reach() micros { return s.doubt + 2*ms }

func (s setting) read(recorder int, t micros) micros {
	if s.lead == nil {
		return t
	}
	return t + s.lead(recorder, t)
}

const jumpAt = second / 2

func (s setting) wall(t micros) micros {
	if t < jumpAt {
		return s.read(0, t)
	}
	return s.read(0, t) + s.jump
}

func (s setting) asRecorded(recorder int, c *Call) *Call {
	recorded := *c
	recorded.Tries = slices.Clone(c.Tries)
	for i, t := range c.Tries {
		at := s.read(recorder, t.At)
		recorded.Tries[i].At, recorded.Tries[i].Took = at, s.read(recorder, t.At+t.Took)-at
	}
	return &recorded
}

// trailer has pings until after the end. Two in three are held up on their way.
func (s setting) trailer(recorder int, stalls []span, end micros) *trailer {
	t := &trailer{Ran: span{s.read(recorder, -2*second), s.read(recorder, end+10*second)}, Pings: map[int][]ping{}}
	t.Scopes = []scope{{"w:", []string{"west"}}, {"ws:", []string{"west", "south"}}}
	for _, stall := range stalls {
		t.Stalls = append(t.Stalls, span{s.read(recorder, stall.From), s.read(recorder, stall.To)})
	}
	if recorder == 0 && s.jump != 0 {
		t.Steps = []step{{span{s.read(0, jumpAt-20*ms), s.read(0, jumpAt+30*ms)}, s.jump}}
	}
	random := rand.New(rand.NewPCG(1, uint64(recorder)))
	for from := range 3 {
		for i, at := 0, -2*second; from != recorder && at < end+7*second; i, at = i+1, at+inMicros(pingEvery) {
			took := 100 + micros(i%3*random.IntN(20_000))
			if s.delay != nil {
				took += s.delay(from, recorder)
			}
			if !s.lost.meets(span{at, at}) {
				t.Pings[from] = append(t.Pings[from], ping{s.read(from, at), s.read(recorder, at+took)})
			}
		}
	}
	return t
}

func (s setting) clocks(t *testing.T, end micros) clocks {
	t.Helper()
	var records []*record
	for i := range 3 {
		records = append(records, &record{header: header{Index: i}, trailer: *s.trailer(i, nil, end)})
	}
	c, err := newClocks(records, unbounded)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestBoundsHoldHoweverAClockMoves(t *testing.T) {
	const from, to = 10 * second, 20 * second
	within := func(t micros) micros { return min(max(t, from), to) - from }
	for name, moved := range map[string]func(t micros) micros{
		"slewed at 8%":     func(t micros) micros { return within(t) / 12 },
		"all but frozen":   func(t micros) micros { return -min(within(t), 2*second) * 9 / 10 },
		"stepped":          func(t micros) micros { return min(within(t), 1) * 2 * second },
		"wanders and back": func(t micros) micros { return min(within(t), to-from-within(t)) / wander },
	} {
		for _, lost := range []span{{}, {from - second, to + second}} {
			s := setting{lost: lost, lead: func(recorder int, t micros) micros { return micros(recorder%2) * (7*second + moved(t)) }}
			c := s.clocks(t, 30*second)
			for at := micros(0); at < 30*second; at += 7 * ms {
				for _, pair := range [][2]int{{0, 1}, {1, 0}} {
					a, b := pair[0], pair[1]
					low, truth, high := c.earliest(a, b, s.read(a, at)), s.read(b, at), c.latest(a, b, s.read(a, at))
					steady := at < from-2*second || at > to+2*second
					if truth < low || truth > high || steady && high-low > 2*ms {
						t.Fatalf("%s, with pings lost in %v: at %v clock %d read %v, and %d puts it from %v to %v", name, lost, at, b, truth, a, low, high)
					}
				}
			}
		}
	}
}

func TestATimeShownTwiceCountsForBoth(t *testing.T) {
	setBack := trailer{Ran: span{0, 11500 * ms}, Steps: []step{{span{10 * second, 10*second + 50*ms}, -2 * second}}}
	for wall, want := range map[micros]span{
		-5 * second: {-5 * second, -5 * second},
		7 * second:  {7 * second, 7 * second},
		9 * second:  {9 * second, 11 * second},
		9900 * ms:   {9900 * ms, 9900 * ms},
		11 * second: {13 * second, 13 * second},
	} {
		if first, last := setBack.whenWallRead(wall); (span{first, last}) != want {
			t.Errorf("%v was shown from %v to %v, want %v", wall, first, last, want)
		}
	}
}

func TestOffsetsArePrinted(t *testing.T) {
	s := &story{setting: setting{lead: apart(190 * ms), delay: func(int, int) micros { return 30*ms - 100 }}}
	s.add(merge, west, nil)
	r, err := s.save(t).judge()
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if r.printClocks(&out); !regexp.MustCompile(`^recorder 1's clock led recorder 0's by (189\.9\d*|190(\.0\d*)?)ms ± 30\.\d+ms`).MatchString(out.String()) {
		t.Error(out.String())
	}
}

func TestClocksThatCannotBeComparedAreRefused(t *testing.T) {
	for want, s := range map[string]*story{
		"never heard from":         {setting: setting{lost: span{-unbounded, unbounded}}},
		"--skew is too small":      {setting: setting{lead: apart(95 * ms), delay: lopsided, skew: new(100 * time.Millisecond)}},
		"recorder 0's host showed": {setting: setting{jump: 60 * second}, faults: "30 70 kill east0"},
	} {
		if _, err := s.save(t).judge(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %q, got %v", want, err)
		}
	}
}
