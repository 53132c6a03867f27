package survey

import (
	"math/bits"
	"time"
)

// Traffic is what the clients of one node have asked of it since it started.
type Traffic struct {
	// Hits and Misses count the keys of reads that were answered.
	Hits   uint64 `json:"hits"`
	Misses uint64 `json:"misses"`
	// Commands is by name, in lower case.
	Commands map[string]*Latency `json:"commands"`
	// Sessions is by the name of the client.
	Sessions map[string]Sessions `json:"sessions,omitempty"`
}

// Total adds up all the commands.
func (t *Traffic) Total() (total Latency) {
	for _, latency := range t.Commands {
		total.Add(latency)
	}
	return total
}

// firstBound is that of a Latency's first bucket. Each later one doubles it.
const firstBound = 16 * time.Microsecond

// Latency is a histogram of how long commands took. Its last bucket has no bound.
type Latency struct {
	Counts [18]uint64    `json:"counts"`
	Sum    time.Duration `json:"sum_ns"`
}

// LatencyBound returns the time that the commands of a bucket took less than.
func LatencyBound(bucket int) time.Duration { return firstBound << bucket }

// Note counts n commands that each took so long.
func (l *Latency) Note(n int, took time.Duration) {
	l.Counts[min(bits.Len64(uint64(took/firstBound)), len(l.Counts)-1)] += uint64(n)
	l.Sum += time.Duration(n) * took
}

// Add counts the commands of o too.
func (l *Latency) Add(o *Latency) {
	for i, n := range o.Counts {
		l.Counts[i] += n
	}
	l.Sum += o.Sum
}

// Since leaves out what an earlier state of the same histogram had.
func (l Latency) Since(earlier Latency) Latency {
	for i, n := range earlier.Counts {
		l.Counts[i] -= n
	}
	l.Sum -= earlier.Sum
	return l
}

// Calls returns the number of commands.
func (l Latency) Calls() (calls uint64) {
	for _, n := range l.Counts {
		calls += n
	}
	return calls
}

// Quantile returns the bound of the bucket by which a share of the commands had ended.
func (l Latency) Quantile(share float64) time.Duration {
	left := share * float64(l.Calls())
	for i, n := range l.Counts {
		left -= float64(n)
		if left <= 0 {
			return LatencyBound(i)
		}
	}
	return LatencyBound(len(l.Counts) - 1)
}
