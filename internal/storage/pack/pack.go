// Package pack compresses values. The node that takes a write packs its value once. Links,
// journals and every replica's memory then hold that form, and the node that answers a read
// expands it.
//
// A value of a kilobyte repeats little of itself, and much of its neighbours. So nodes train
// dictionaries on what they are given (train.go). They need not agree on them: a packed value
// names its dictionary, and package wire sends that ahead of the value on each link and in
// each journal. See journal/decisions/storage/compression.md.
package pack

import (
	"bytes"
	"cmp"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// Only values of these sizes are packed. Smaller ones gain too little, and larger ones
// would hold a node's lock for over a millisecond while they are expanded.
const (
	MinBytes = 128
	MaxBytes = 256 << 10
)

// ErrDamaged means that some bytes are not a value that Pack made, or a dictionary that it used.
var ErrDamaged = errors.New("damaged compressed value")

// Config is what a Packer is made from.
type Config struct {
	// Seed must differ between nodes.
	Seed uint64
	// Samples is how many values a dictionary is trained and tried on. Zero is the default.
	Samples int
	// Spawn starts work of some milliseconds. If it is nil, Sample does that work itself.
	Spawn func(work func())
}

// Audience is the caller's number for those who may hold a value. Zero is everyone. A dictionary
// is trained on one audience's values, and packs no other's.
type Audience uint8

// Packer packs and expands one node's values. It is safe for concurrent use.
type Packer struct {
	cfg   Config
	cache cache
	// Nothing leaves known while the process lives.
	known    atomic.Pointer[dictionaries]
	trainers [256]atomic.Pointer[trainer]

	mu  sync.Mutex // guards changes of those two, and rng
	rng *rand.Rand
}

// New returns a Packer that has no dictionary yet.
func New(cfg Config) *Packer {
	cfg.Samples = cmp.Or(cfg.Samples, defaultSamples)
	if cfg.Spawn == nil {
		cfg.Spawn = func(work func()) { work() }
	}
	p := &Packer{cfg: cfg, rng: rand.New(rand.NewPCG(cfg.Seed, 0))} //nolint:gosec // the simulator needs a seeded source
	p.known.Store(&dictionaries{byID: map[ID]*dictionary{0: noDictionary}})
	p.cache.room.Store(cacheBytes)
	return p
}

// current returns the dictionary to pack with.
func (p *Packer) current(audience Audience) *dictionary {
	if t := p.trainers[audience].Load(); t != nil {
		return t.current.Load()
	}
	return noDictionary
}

// Suits reports whether a value that Pack returned may go to an audience.
func (p *Packer) Suits(packed []byte, audience Audience) bool {
	return p.known.Load().byID[DictionaryOf(packed)].suits(audience)
}

// Pack returns the packed form of a value, or nil if that would not save an eighth.
func (p *Packer) Pack(value []byte, audience Audience) (packed []byte) {
	if len(value) == 0 || len(value) > MaxBytes {
		return nil
	}
	p.current(audience).pack(value, func(b []byte) {
		if len(b) <= len(value)-len(value)/8 {
			packed = bytes.Clone(b)
		}
	})
	return packed
}

// Promising reports whether a value is worth offering to Sample and Pack. Of 64 bytes from a
// random, encrypted or compressed value about 57 differ, and of 64 from JSON about 30.
func Promising(value []byte) bool {
	const looks, mostDistinct = 64, 46
	if len(value) < MinBytes || len(value) > MaxBytes {
		return false
	}
	var seen [4]uint64
	for i := range looks {
		b := value[i*len(value)/looks]
		seen[b>>6] |= 1 << (b & 63)
	}
	return bits.OnesCount64(seen[0])+bits.OnesCount64(seen[1])+bits.OnesCount64(seen[2])+bits.OnesCount64(seen[3]) <= mostDistinct
}

// Expand returns the value that was packed, which the caller must not change. Unless it
// was at hand, it is appended to room.
func (p *Packer) Expand(room *[]byte, packed []byte) ([]byte, error) {
	hash := xxhash.Sum64(packed)
	value := p.cache.find(hash, packed)
	if value != nil {
		return value, nil
	}
	d, size := p.known.Load().byID[DictionaryOf(packed)], Size(packed)
	if d == nil || size == 0 {
		return nil, ErrDamaged
	}
	start, end := len(*room), len(*room)+size
	*room = slices.Grow(*room, size)[:end]
	value = (*room)[start:end:end]
	if err := d.expand(value, packed); err != nil {
		return nil, err
	}
	p.cache.offer(hash, packed, value)
	return value, nil
}
