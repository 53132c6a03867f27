package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// TimelineHeader names the columns of Moment.String.
const TimelineHeader = "second      ops  booking p99  slowest read  visible near/far  refused  errors  aborted   shed  wrong  turned away"

func (m Moment) String() string {
	return fmt.Sprintf("%6d %8d %9.1f ms %10.1f ms %6.0f /%5.0f ms %8d %7d %8d %6d %6d %12d", m.Second, m.Ops, m.BookingP99,
		m.ReadMax, m.VisibleNearP99, m.VisibleFarP99, m.Refusals, m.Errors, m.Aborted, m.Shed, m.Wrong, m.TurnedAway)
}

func (l Lag) String() string {
	return fmt.Sprintf("%d ms in the first third, %d in the last, %d at most", l.FirstThird, l.LastThird, l.Highest)
}

func (s *Summary) writeTimeline(b *strings.Builder) {
	fmt.Fprintln(b, TimelineHeader)
	for _, m := range s.Timeline {
		fmt.Fprintln(b, m)
	}
	if s.Nodes != nil {
		fmt.Fprintln(b, "\nsecond  visibility lag  replication lag worst/median  messages a node  kB a node mean/highest  silent")
		for _, m := range s.Timeline {
			fmt.Fprintf(b, "%6d %12d ms %18d /%6d ms %16.0f %14.0f /%7d %7d\n", m.Second, m.VisibilityLagMs, m.ReplicationLagMs,
				m.MedianReplicationLagMs, m.MessagesPerNode, m.BytesPerNode/1000, m.HighestBytes/1000, m.SilentNodes)
		}
	}
	b.WriteString("\n")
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
		s.writeTimeline(&b)
	}
	set := s.Setup
	fmt.Fprintf(&b, "%s (%s client), regions: %d, %d s, %d fares of about %d B, seed %d", set.Store, set.Client, set.Regions, set.Seconds, set.Keys, set.ValueBytes, set.Seed)
	if set.JSON {
		b.WriteString(", JSON values")
	}
	if set.Roam {
		b.WriteString(", each hop on another host")
	}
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
	if n := s.Of(Bystander).Count; n > 0 {
		line("  of them bystanders", "%d (of %d bookings that met no hot key and no sick host)", s.AbortedBystanders, n)
	}
	line("turned away at the first call", "%d bookings, %d other sessions", s.TurnedAwayBookings, s.TurnedAwayOther)
	line("refusals", "%d (%d after a change of region; %d other errors)", s.Refusals, s.RefusalsMoved, s.Errors)
	line("shed by the generator", "%d bookings, %d other, %d lost between generators", s.ShedBookings, s.ShedOther, s.LostHandoffs)
	line("probes not seen in time", "%d", s.UnseenProbes)
	line("largest token", "%d bytes", s.TokenBytes)
	line("server CPU", "%.2f cores over %d servers, %.0f operations per CPU-second", s.ServerCPU/float64(s.Seconds), s.Servers, s.OpsPerCPUSecond)
	line("generator CPU", "%.2f cores, %.1f µs an operation (at most %.2f cores, %d threads and %s in one)", s.GeneratorCPU/float64(s.Seconds),
		ratio(s.GeneratorCPU*1e6, float64(s.Reads+s.Writes)), s.BusiestCPUSeconds/float64(s.Seconds), s.Threads, humanize.IBytes(uint64(s.RSSBytes)))
	if c := s.Client; c.Commands > 0 {
		line("client", "%.1f commands a socket write; %d hedges, %d retries, %d failovers", s.CommandsPerWrite, c.Hedges, c.Retries, c.Failovers)
	}
	if c := s.Client; c.LocalHits+c.LocalMisses > 0 {
		line("copies", "%.1f%% of the reads of fares were of copies in the process", 100*ratio(c.LocalHits, c.LocalHits+c.LocalMisses))
	}
	if n := s.Nodes; n != nil {
		line("messages a node sends a second", "%.0f, and at most %.0f (%s)", n.Messages.Mean, n.Messages.Highest, n.Messages.Node)
		line("kB a node sends a second", "%.0f, and at most %.0f (%s)", n.Bytes.Mean/1000, n.Bytes.Highest/1000, n.Bytes.Node)
		line("between nodes", "%d repairs, %d shard copies, %d hedges, %d forwarded", n.Repairs, n.Copies, n.Hedges, n.Forwarded)
		line("repairs by cause", "%v for %v; %d of %d writes came twice", n.Causes, replica.CauseNames, n.Repeated, n.Replicated)
		line("bytes a stored key, with value", "%.0f in the store, %.0f resident (%d copies of keys)", n.StoreBytesPerKey, n.RSSBytesPerKey, n.Keys)
		line("worst node's visibility lag", "%s", n.VisibilityLag)
		line("worst node's replication lag", "%s", n.ReplicationLag)
	}
	if s.BookingRoundTrips > 0 {
		line("booking p99", "%.1f ms, or %.0f round trips of %.2f ms", s.Of(Booking).P99, s.BookingRoundTrips, s.Of(RoundTrip).P50)
	}
	if v := s.Verdict; v != nil {
		line("final check of every region", "%d of %d keys bad, in %.1f s", v.Bad, v.Keys, v.Seconds)
	}

	b.WriteString("\n")
	line("milliseconds", "%9s %9s %9s %9s %10s", "p50", "p99", "p99.9", "max", "count")
	for t, name := range timingNames {
		latency(name.label, s.Of(Timing(t)))
		if slices.Contains([]Timing{Booking, Bystander, ReadCall, WriteCall, VisibleNear, VisibleFar}, Timing(t)) && s.BeforeFaults != nil {
			latency("    before the first fault", s.BeforeFaults.Of(Timing(t)))
			latency("    in the 5 s around faults", s.AroundFaults.Of(Timing(t)))
		}
	}
	for _, w := range s.Windows {
		b.WriteString("\n")
		for _, f := range w.Faults {
			fmt.Fprintf(&b, "at %.1f s: %s\n", f.At, f.What)
		}
		line(fmt.Sprintf("  seconds %d to %d", w.From, w.From+w.Seconds), "%d refusals, %d aborted bookings, %d wrong answers", w.Refusals, w.Aborted, w.Wrong)
		if r := w.Rise; r != nil {
			line("  highest rise in traffic", "%.2fx in the busiest second of %s, and %.2fx over the window", r.Peak, r.Node, r.Mean)
		}
		for _, t := range []Timing{Booking, Bystander, ReadCall, WriteCall, VisibleNear, VisibleFar} {
			latency("  "+timingNames[t].label, w.Of(t))
		}
	}
	if c := s.Crowd; c != nil {
		b.WriteString("\n")
		line("crowd", "%d of %d sessions moved, from %.2f to %.2f s, within %.0f ms of their nodes answering", c.Moved, c.Sessions, c.FirstMove, c.LastMove, c.ConnectMs)
		line("  after moving", "%d refusals, %d other errors, %d aborted, %d wrong answers", c.Refusals, c.Errors, c.Aborted, c.Wrong)
		line("  client", "%d commands; %d hedges, %d retries, %d failovers", c.Client.Commands, c.Client.Hedges, c.Client.Retries, c.Client.Failovers)
		latency("  read call", c.Read)
		latency("    of which generator lag", c.GeneratorLag)
	}
	for _, kind := range slices.Sorted(maps.Keys(s.Notes)) {
		fmt.Fprintf(&b, "\n%s: %d, such as\n", kind, s.Notes[kind].Count)
		for _, example := range s.Notes[kind].Examples {
			fmt.Fprintf(&b, "  %s\n", example)
		}
	}
	return b.String()
}
