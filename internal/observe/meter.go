package observe

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/observe/survey"
)

// Token sizes are counted in steps of tokenStep bytes. The last step takes
// whatever is larger.
const (
	tokenStep  = 16
	tokenSteps = 11
)

type tokenSizes struct {
	counts       [tokenSteps]atomic.Uint64
	sum, largest atomic.Uint64
}

func (t *tokenSizes) add(o *tokenSizes) {
	for i := range t.counts {
		t.counts[i].Add(o.counts[i].Load())
	}
	t.sum.Add(o.sum.Load())
	t.largest.Store(max(t.largest.Load(), o.largest.Load()))
}

// Meter counts what passes through one client connection, without touching
// memory that other connections write. Token and Key may each be called by one
// goroutine at a time.
type Meter struct {
	observer *Observer
	tokens   tokenSizes
	traffic  traffic
	skip     int // keys until the next sample
	// starts counts sessions for the name that the client last had.
	client string
	starts *starts
}

// Meter returns a Meter for a new connection.
func (o *Observer) Meter() *Meter {
	m := &Meter{observer: o, skip: keysToSkip()}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.meters[m] = struct{}{}
	return m
}

// Close ends the Meter with its connection.
func (m *Meter) Close() {
	o := m.observer
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed.add(&m.tokens)
	m.traffic.addTo(&o.closedTraffic)
	delete(o.meters, m)
}

// Token counts a token of so many characters in a reply.
func (m *Meter) Token(characters int) {
	size := uint64(survey.TokenBytes(characters))
	m.tokens.counts[min((max(size, 1)-1)/tokenStep, tokenSteps-1)].Add(1)
	m.tokens.sum.Add(size)
	if size > m.tokens.largest.Load() {
		m.tokens.largest.Store(size)
	}
}

// Key notes a key that a command names. It does not keep the slice.
func (m *Meter) Key(key []byte) {
	m.skip--
	if m.skip < 0 {
		m.sample(key)
	}
}

func (m *Meter) sample(key []byte) {
	m.skip = keysToSkip()
	m.observer.hot.add(key, time.Now())
}

// keysToSkip gives every key the same chance of being sampled, however short
// its connection and whatever the rhythm of its commands.
func keysToSkip() int { return int(rand.ExpFloat64() * (sampleEvery - 0.5)) }

func (o *Observer) readMeters() (total *tokenSizes, open int) {
	total = new(tokenSizes)
	o.mu.Lock()
	defer o.mu.Unlock()
	total.add(&o.closed)
	for m := range o.meters {
		total.add(&m.tokens)
	}
	return total, len(o.meters)
}
