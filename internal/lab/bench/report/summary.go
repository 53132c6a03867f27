package report

import (
	"cmp"
	"fmt"
	"slices"
)

// Summary is the report on a run.
type Summary struct {
	Setup           Setup `json:"setup"`
	GeneratorsHeard int   `json:"generators_heard"`
	Span
	// BeforeFaults and AroundFaults are given when there were faults.
	BeforeFaults *Span         `json:"before_faults,omitempty"`
	AroundFaults *Span         `json:"around_faults,omitempty"`
	Windows      []FaultWindow `json:"faults,omitempty"`

	TokenBytes      int     `json:"largest_token_bytes"`
	Servers         int     `json:"servers_measured"`
	ServerCPU       float64 `json:"server_cpu_s"`
	OpsPerCPUSecond float64 `json:"ops_per_server_cpu_s"`
	Nodes           *Nodes  `json:"nodes,omitempty"`
	Generator
	CommandsPerWrite float64       `json:"commands_per_socket_write"`
	Crowd            *CrowdSummary `json:"crowd,omitempty"`
	Notes            Notes         `json:"notes"`
	Verdict          *Verdict      `json:"verify,omitempty"`
	Timeline         []Moment      `json:"timeline"`
}

// Span sums up some seconds of a run.
type Span struct {
	Seconds        int     `json:"seconds"`
	OpsPerSecond   float64 `json:"ops_per_s"`
	BookingsPerSec float64 `json:"bookings_per_s"`
	// BookingRoundTrips is the p99 of booking cache time over the median round trip.
	BookingRoundTrips float64 `json:"booking_p99_round_trips"`
	Counts
	Latency map[string]Latency `json:"latency"`
}

// Of returns the figures for one timing.
func (s Span) Of(t Timing) Latency { return s.Latency[timingNames[t].key] }

// FaultWindow is the five seconds around a fault, with any faults that followed
// within them.
type FaultWindow struct {
	Faults []Fault `json:"events"`
	From   int     `json:"from_s"`
	Rise   *Rise   `json:"highest_traffic_rise,omitempty"`
	Span
}

// The window around a fault opens a second early, to take in the bookings that
// were under way.
const secondsBeforeFault, secondsAroundFault = 1, 5

// Moment is one second of the timeline.
type Moment struct {
	Second         int     `json:"second"`
	Ops            int64   `json:"ops"`
	BookingP99     float64 `json:"booking_p99_ms"`
	ReadMax        float64 `json:"read_max_ms"`
	ReadP99        float64 `json:"read_p99_ms"`
	WriteP99       float64 `json:"write_p99_ms"`
	VisibleNearP99 float64 `json:"visible_in_region_p99_ms"`
	VisibleFarP99  float64 `json:"visible_across_p99_ms"`
	Refusals       int64   `json:"refusals"`
	Errors         int64   `json:"other_errors"`
	Aborted        int64   `json:"aborted_bookings"`
	TurnedAway     int64   `json:"turned_away"`
	Shed           int64   `json:"shed"`
	Wrong          int64   `json:"wrong_answers"`
	NodesMoment
}

// Moment sums up t as the given second of a timeline.
func (t *Tally) Moment(second int) Moment {
	return Moment{
		Second: second, Ops: t.Reads + t.Writes,
		BookingP99: t.Timings[Booking].Latency().P99, ReadMax: t.Timings[ReadCall].Latency().Max,
		ReadP99: t.Timings[ReadCall].Latency().P99, WriteP99: t.Timings[WriteCall].Latency().P99,
		VisibleNearP99: t.Timings[VisibleNear].Latency().P99, VisibleFarP99: t.Timings[VisibleFar].Latency().P99,
		Refusals: t.Refusals, Errors: t.Errors, Aborted: t.Aborted, Shed: t.ShedBookings + t.ShedOther, Wrong: t.Wrong,
		TurnedAway: t.TurnedAwayBookings + t.TurnedAwayOther,
	}
}

// Summary works out the report.
func (r *Record) Summary() *Summary {
	s := &Summary{
		Setup: r.Setup, GeneratorsHeard: len(r.Generators), Span: *r.span(func(int) bool { return true }),
		TokenBytes: r.TokenBytes, Servers: len(r.Servers), Generator: r.Generator, Notes: r.Notes, Verdict: r.Verdict,
		CommandsPerWrite: ratio(r.Client.Commands, r.Client.SocketWrites),
	}
	failures := r.Outside.Counts
	failures.Reads, failures.Writes, failures.Misses = 0, 0, 0
	s.Add(failures)
	s.Crowd = r.Crowd.summary()
	if s.Crowd != nil {
		s.Wrong += s.Crowd.Wrong
	}

	for i := range r.Seconds {
		s.Timeline = append(s.Timeline, r.Seconds[i].Moment(i))
		s.Timeline[i].NodesMoment = r.nodesMoment(i)
	}
	s.Nodes = r.nodes(s.Timeline)
	for _, server := range r.Servers {
		s.ServerCPU += server.CPUSeconds
	}
	if s.ServerCPU > 0 {
		s.OpsPerCPUSecond = float64(s.Reads+s.Writes) / s.ServerCPU
	}

	s.Windows = r.faultWindows()
	if s.Windows != nil {
		faulty := func(second int) bool {
			return slices.ContainsFunc(s.Windows, func(w FaultWindow) bool { return w.covers(second) })
		}
		s.AroundFaults = r.span(faulty)
		s.BeforeFaults = r.span(func(second int) bool { return second < s.Windows[0].From })
	}
	return s
}

func (w FaultWindow) covers(second int) bool {
	return second >= w.From && second < w.From+secondsAroundFault
}

func (r *Record) faultWindows() (windows []FaultWindow) {
	faults := slices.SortedFunc(slices.Values(r.Faults), func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	for _, f := range slices.Compact(faults) {
		if f.At < 0 || int(f.At) >= len(r.Seconds) {
			continue
		}
		if n := len(windows); n > 0 && windows[n-1].covers(int(f.At)) {
			windows[n-1].Faults = append(windows[n-1].Faults, f)
			continue
		}
		w := FaultWindow{Faults: []Fault{f}, From: max(0, int(f.At)-secondsBeforeFault)}
		w.Span, w.Rise = *r.span(w.covers), r.highestRise(w.From, w.From+secondsAroundFault)
		windows = append(windows, w)
	}
	return windows
}

func (r *Record) span(include func(second int) bool) *Span {
	var all Tally
	s := &Span{Latency: map[string]Latency{}}
	for i := range r.Seconds {
		if include(i) {
			all.Merge(&r.Seconds[i])
			s.Seconds++
		}
	}
	s.Counts = all.Counts
	for t, name := range timingNames {
		s.Latency[name.key] = all.Timings[t].Latency()
	}
	s.BookingRoundTrips = ratio(s.Of(Booking).P99, s.Of(RoundTrip).P50)
	if s.Seconds > 0 {
		s.OpsPerSecond = float64(s.Reads+s.Writes) / float64(s.Seconds)
		s.BookingsPerSec = float64(s.Of(Booking).Count-s.Aborted) / float64(s.Seconds)
	}
	return s
}

// Err says why the run failed, if it did. Wrong answers are the point of a run
// without tokens, so they do not fail one.
func (s *Summary) Err() error {
	switch {
	case s.Wrong > 0 && !s.Setup.DropToken:
		return fmt.Errorf("%d wrong answers", s.Wrong)
	case s.Verdict != nil && s.Verdict.Bad > 0:
		return fmt.Errorf("%d keys are missing, old or different between regions", s.Verdict.Bad)
	case s.Reads+s.Writes == 0:
		return fmt.Errorf("no operation succeeded in %d s", s.Seconds)
	}
	return nil
}
