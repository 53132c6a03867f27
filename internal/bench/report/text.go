package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// TimelineHeader names the columns of Moment.String.
const TimelineHeader = "second      ops  booking p99  slowest read  visible near/far  refused  errors  aborted   shed  wrong"

func (m Moment) String() string {
	return fmt.Sprintf("%6d %8d %9.1f ms %10.1f ms %6.0f /%5.0f ms %8d %7d %8d %6d %6d", m.Second, m.Ops, m.BookingP99,
		m.ReadMax, m.VisibleNearP99, m.VisibleFarP99, m.Refusals, m.Errors, m.Aborted, m.Shed, m.Wrong)
}

// Text lays the report out for a terminal.
func (s *Summary) Text(timeline bool) string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-34s"+format+"\n", append([]any{label}, args...)...)
	}
	latency := func(label string, l Latency) {
		if l.Count > 0 {
			line(label, "%9.2f %9.2f %9.2f %9.2f %10d", l.P50, l.P99, l.P999, l.Max, l.Count)
		}
	}

	if timeline {
		fmt.Fprintln(&b, TimelineHeader)
		for _, m := range s.Timeline {
			fmt.Fprintln(&b, m)
		}
		b.WriteString("\n")
	}
	set := s.Setup
	fmt.Fprintf(&b, "%s (%s client), regions: %d, %d s, %d fares of about %d B, seed %d", set.Store, set.Client, set.Regions, set.Seconds, set.Keys, set.ValueBytes, set.Seed)
	if set.DropToken {
		b.WriteString(", token dropped")
	}
	b.WriteString("\n\n")
	if set.Generators > 1 {
		line("generators in this report", "%d of %d", s.GeneratorsHeard, set.Generators)
	}
	line("operations a second", "%.0f of %.0f offered (%d reads, %d of them misses; %d writes)", s.OpsPerSecond, set.Rate, s.Reads, s.Misses, s.Writes)
	line("bookings a second", "%.1f", s.BookingsPerSec)
	line("wrong answers", "%d", s.Wrong)
	line("aborted bookings", "%d (%d after a change of region; %d other sessions)", s.Aborted, s.AbortedMoved, s.AbortedOther)
	line("refusals", "%d (%d after a change of region; %d other errors)", s.Refusals, s.RefusalsMoved, s.Errors)
	line("shed by the generator", "%d bookings, %d other, %d lost between generators", s.ShedBookings, s.ShedOther, s.LostHandoffs)
	line("probes not seen in time", "%d", s.UnseenProbes)
	line("largest token", "%d bytes", s.TokenBytes)
	line("server CPU", "%.2f cores over %d servers, %.0f operations per CPU-second", s.ServerCPU/float64(s.Seconds), s.Servers, s.OpsPerCPUSecond)
	line("generator CPU", "%.2f cores", s.GeneratorCPU/float64(s.Seconds))
	if v := s.Verdict; v != nil {
		line("final check of every region", "%d of %d keys bad, in %.1f s", v.Bad, v.Keys, v.Seconds)
	}

	b.WriteString("\n")
	line("milliseconds", "%9s %9s %9s %9s %10s", "p50", "p99", "p99.9", "max", "count")
	for t, name := range timingNames {
		latency(name.label, s.Of(Timing(t)))
		if Timing(t) == Booking && s.BeforeFaults != nil {
			latency("  before the first fault", s.BeforeFaults.Of(Booking))
			latency("  in the 5 s around faults", s.AroundFaults.Of(Booking))
		}
	}
	for _, w := range s.Windows {
		b.WriteString("\n")
		for _, f := range w.Faults {
			fmt.Fprintf(&b, "at %.1f s: %s\n", f.At, f.What)
		}
		line(fmt.Sprintf("  seconds %d to %d", w.From, w.From+w.Seconds), "%d refusals, %d aborted bookings, %d wrong answers", w.Refusals, w.Aborted, w.Wrong)
		for _, t := range []Timing{Booking, ReadCall, VisibleNear, VisibleFar} {
			latency("  "+timingNames[t].label, w.Of(t))
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(s.Notes)) {
		fmt.Fprintf(&b, "\n%s: %d, such as\n", kind, s.Notes[kind].Count)
		for _, example := range s.Notes[kind].Examples {
			fmt.Fprintf(&b, "  %s\n", example)
		}
	}
	return b.String()
}
