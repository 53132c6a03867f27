// Package report holds what load generators measure, merges the records of
// many, and presents the result as text or JSON.
package report

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Counts are the events of one second, or of many.
type Counts struct {
	Reads         int64 `json:"reads"`
	Writes        int64 `json:"writes"`
	Misses        int64 `json:"misses"`
	Refusals      int64 `json:"refusals"`
	RefusalsMoved int64 `json:"refusals_after_region_change"`
	Errors        int64 `json:"other_errors"`
	Aborted       int64 `json:"aborted_bookings"`
	AbortedMoved  int64 `json:"aborted_after_region_change"`
	AbortedOther  int64 `json:"aborted_other_sessions"`
	ShedBookings  int64 `json:"shed_bookings"`
	ShedOther     int64 `json:"shed_other"`
	LostHandoffs  int64 `json:"lost_handoffs"`
	UnseenProbes  int64 `json:"unseen_probes"`
	Wrong         int64 `json:"wrong_answers"`
	// Sessions that overload refused at their first call. Each is a refusal, and no abort.
	TurnedAwayBookings int64 `json:"turned_away_bookings"`
	TurnedAwayOther    int64 `json:"turned_away_other"`
	// Those of the aborted bookings that were bystanders; see Bystander.
	AbortedBystanders int64 `json:"aborted_bystanders"`
}

// Add adds o to c.
func (c *Counts) Add(o Counts) {
	c.Reads += o.Reads
	c.Writes += o.Writes
	c.Misses += o.Misses
	c.Refusals += o.Refusals
	c.RefusalsMoved += o.RefusalsMoved
	c.Errors += o.Errors
	c.Aborted += o.Aborted
	c.AbortedMoved += o.AbortedMoved
	c.AbortedOther += o.AbortedOther
	c.ShedBookings += o.ShedBookings
	c.ShedOther += o.ShedOther
	c.LostHandoffs += o.LostHandoffs
	c.UnseenProbes += o.UnseenProbes
	c.Wrong += o.Wrong
	c.TurnedAwayBookings += o.TurnedAwayBookings
	c.TurnedAwayOther += o.TurnedAwayOther
	c.AbortedBystanders += o.AbortedBystanders
}

// Timing names a kind of duration that is measured.
type Timing int

// The timings. Each counts in the second in which it began.
const (
	Booking Timing = iota
	BookingMoved
	ReadCall
	ReadAfterMove
	WriteCall
	HotCall
	VisibleNear
	VisibleFar
	GeneratorLag
	RoundTrip
	// Bystander is a booking that never used the hot key, nor ran on a sick host. It is measured
	// only in a run that has one of those.
	Bystander
	timings
)

var timingNames = [timings]struct{ key, label string }{
	Booking:       {"booking", "booking cache time"},
	BookingMoved:  {"booking_changed_region", "  those that changed region"},
	ReadCall:      {"read", "read call"},
	ReadAfterMove: {"read_after_region_change", "  just after a change of region"},
	WriteCall:     {"write", "write call"},
	HotCall:       {"hot_key", "call on the hot key"},
	VisibleNear:   {"visible_in_region", "write visible in its region"},
	VisibleFar:    {"visible_across", "  elsewhere, less one-way delay"},
	GeneratorLag:  {"generator_lag", "generator lag"},
	RoundTrip:     {"round_trip", "round trip of a PING"},
	Bystander:     {"bystander", "bystander's booking"},
}

// Tally is everything measured in one second, or in many.
type Tally struct {
	Counts
	Timings [timings]Histogram `json:"timings"`
}

// Merge adds o to t.
func (t *Tally) Merge(o *Tally) {
	t.Add(o.Counts)
	for i := range t.Timings {
		t.Timings[i].Merge(o.Timings[i])
	}
}

// Setup says what was run. It is the same for every generator of a run.
type Setup struct {
	Store      string    `json:"store"`
	Client     string    `json:"client"`
	Start      time.Time `json:"start"`
	Seconds    int       `json:"seconds"`
	Rate       float64   `json:"offered_ops_per_s"`
	Keys       int       `json:"keys"`
	Preload    int       `json:"preload"`
	ValueBytes int       `json:"mean_value_bytes"`
	JSON       bool      `json:"json_values,omitempty"`
	Seed       uint64    `json:"seed"`
	Roam       bool      `json:"roam,omitempty"`
	DropToken  bool      `json:"drop_token"`
	Hot        string    `json:"hot"`
	Regions    int       `json:"regions"`
	Generators int       `json:"generators"`
}

// Fault is something done to the cluster, At seconds into the run.
type Fault struct {
	At   float64 `json:"at_s"`
	What string  `json:"what"`
}

// Verdict is the outcome of the final comparison of every region.
type Verdict struct {
	Keys    int64   `json:"keys"`
	Bad     int64   `json:"bad_keys"`
	Seconds float64 `json:"seconds"`
}

// Record is the mergeable account of a run, by one generator or several.
type Record struct {
	Setup      Setup `json:"setup"`
	Generators []int `json:"generator_indexes"`
	// Regions are those that the generators loaded.
	Regions []string `json:"regions"`
	Seconds []Tally  `json:"seconds"`
	// Outside covers the warm-up and the sessions that finish after the end.
	// Its failures count, and its timings do not.
	Outside    Tally `json:"outside"`
	TokenBytes int   `json:"largest_token_bytes"`
	Generator
	Servers map[string]Server `json:"servers"`
	Faults  []Fault           `json:"faults"`
	Notes   Notes             `json:"notes"`
	Crowd   *Crowd            `json:"crowd,omitempty"`
	Verdict *Verdict          `json:"verify,omitempty"`
	// Calls are those of the bookings that one generator traced. A merge leaves them out.
	Calls []Call `json:"calls,omitempty"`
}

// AddOutsideFaults notes faults of which only the time is known.
func (r *Record) AddOutsideFaults(times []time.Duration) {
	for _, at := range times {
		r.Faults = append(r.Faults, Fault{at.Seconds(), "fault from outside"})
	}
}

// Notes counts wrong answers and errors by kind, and keeps the first few.
type Notes map[string]Note

// Note is one kind of wrong answer or error.
type Note struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

const examplesKept = 3

// Add counts n events of a kind.
func (ns Notes) Add(kind string, n int64, examples ...string) {
	note := ns[kind]
	note.Count += n
	note.Examples = append(note.Examples, examples[:max(0, min(len(examples), examplesKept-len(note.Examples)))]...)
	ns[kind] = note
}

// Merge adds other notes, with a prefix before each kind.
func (ns Notes) Merge(prefix string, other Notes) {
	for kind, n := range other {
		ns.Add(prefix+kind, n.Count, n.Examples...)
	}
}

// Merge combines the records of the generators of one run.
func Merge(records ...*Record) (*Record, error) {
	if len(records) == 0 || records[0].Setup.Seconds <= 0 {
		return nil, errors.New("not a benchmark record")
	}
	all := &Record{Setup: records[0].Setup, Seconds: make([]Tally, len(records[0].Seconds)), Servers: map[string]Server{}, Notes: Notes{}}
	for _, r := range records {
		if r.Setup != all.Setup || len(r.Seconds) != all.Setup.Seconds {
			return nil, fmt.Errorf("records are of different runs: %+v and %+v", all.Setup, r.Setup)
		}
		for _, g := range r.Generators {
			if slices.Contains(all.Generators, g) {
				return nil, fmt.Errorf("generator %d is given twice", g)
			}
			all.Generators = append(all.Generators, g)
		}
		all.absorb(r)
	}
	return all, nil
}

// Whole returns an error unless every generator of the run is in the record. Those that
// fail to report are usually the slowest, so the rest would flatter the run.
func (r *Record) Whole() error {
	var missing []int
	for g := range r.Setup.Generators {
		if !slices.Contains(r.Generators, g) {
			missing = append(missing, g)
		}
	}
	if missing == nil {
		return nil
	}
	return fmt.Errorf("the run does not count, since there is no record from generators %v", missing)
}

func (r *Record) absorb(o *Record) {
	for i := range o.Seconds {
		r.Seconds[i].Merge(&o.Seconds[i])
	}
	r.Outside.Merge(&o.Outside)
	r.TokenBytes = max(r.TokenBytes, o.TokenBytes)
	r.add(o.Generator)
	for name, s := range o.Servers { // several generators may have watched one server
		if s.CPUSeconds >= r.Servers[name].CPUSeconds {
			r.Servers[name] = s
		}
	}
	r.Faults = append(r.Faults, o.Faults...)
	r.Notes.Merge("", o.Notes)
	r.AddCrowd(o.Crowd)
	r.Regions = slices.Compact(slices.Sorted(slices.Values(append(r.Regions, o.Regions...))))
	if v := o.Verdict; v != nil {
		if r.Verdict == nil {
			r.Verdict = &Verdict{}
		}
		*r.Verdict = Verdict{r.Verdict.Keys + v.Keys, r.Verdict.Bad + v.Bad, max(r.Verdict.Seconds, v.Seconds)}
	}
}
