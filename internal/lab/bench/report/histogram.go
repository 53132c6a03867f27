package report

import (
	"fmt"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// Histogram counts durations to within 1%. The zero value is empty.
type Histogram struct {
	micros *hdr.Histogram
}

const longest = 10 * time.Minute

func (h *Histogram) counts() *hdr.Histogram {
	if h.micros == nil {
		h.micros = hdr.New(1, longest.Microseconds(), 2)
	}
	return h.micros
}

// Record counts d.
func (h *Histogram) Record(d time.Duration) {
	_ = h.counts().RecordValue(min(max(d, 0), longest).Microseconds()) // fails only out of range
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other Histogram) {
	if other.micros != nil {
		h.counts().Merge(other.micros)
	}
}

// MarshalText gives HdrHistogram's compressed form.
func (h Histogram) MarshalText() ([]byte, error) { return h.counts().EncodeV2() }

// UnmarshalText reads what MarshalText wrote.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	if h.micros, err = hdr.Decode(text); err != nil {
		return fmt.Errorf("damaged histogram: %w", err)
	}
	return nil
}

// Latency is a histogram's headline figures.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// Latency returns h's headline figures.
func (h Histogram) Latency() Latency {
	if h.micros == nil {
		return Latency{}
	}
	at := func(percentile float64) float64 { return float64(h.micros.ValueAtPercentile(percentile)) / 1000 }
	return Latency{h.micros.TotalCount(), at(50), at(99), at(99.9), at(100)}
}
