package pack

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
)

// trainer decides which dictionary a node packs with. It samples the node's writes, and
// reviews the choice when another node's dictionary has come, or when its own turn to train
// has. Turns are drawn further apart the more nodes there are, so that the first to train
// usually spares the rest, and further each time, so that steady data costs next to nothing.
type trainer struct {
	want  int
	spawn func(func())
	// offered counts values since the last turn. Untried says that a dictionary has come.
	offered, turnAt atomic.Int64
	untried         atomic.Bool

	mu        sync.Mutex // guards the rest
	rng       *rand.Rand
	turns     int
	keys      []uint64
	samples   [][]byte
	reviewing bool
}

const (
	defaultSamples = 192
	// sampleBytes is how much of a value is sampled.
	sampleBytes = 4 << 10
	// A node's first turn comes within valuesPerNode values for each node of the cluster.
	// That range then doubles each time, so many times at most.
	valuesPerNode, maxDoublings = 64, 9
	// maxTried is how many of the latest dictionaries a review tries.
	maxTried = 8
	// A new dictionary must save firstGain thousandths, and gainStep more for each that is
	// known. So data that never settles cannot fill memory with them.
	firstGain, gainStep = 100, 2

	// A dictionary has only runs of gramBytes that occur under minKeys different keys. So it
	// holds field names and common words, and nothing that is particular to a value.
	gramBytes, minKeys = 8, 5
	// maxTextBytes leaves room for the code.
	maxTextBytes = MaxDictionaryBytes - 512
)

func (t *trainer) init(cfg Config, rng *rand.Rand) {
	t.want, t.spawn, t.rng = cmp.Or(cfg.Samples, defaultSamples), cfg.Spawn, rng
	if t.spawn == nil {
		t.spawn = func(work func()) { work() }
	}
}

// Sample offers a value to train on, with its key's hash and the size of the cluster.
// What it shares with other keys' values may end up on any node.
func (p *Packer) Sample(key uint64, value []byte, nodes int) {
	t := &p.trainer
	if t.offered.Add(1) < t.turnAt.Load() && !t.untried.Load() {
		return
	}
	if samples, train := t.add(key, value, nodes); samples != nil {
		t.spawn(func() { p.review(samples, train) })
	}
}

// add returns the samples once there are enough, and whether it is the node's turn to train.
func (t *trainer) add(key uint64, value []byte, nodes int) (samples [][]byte, train bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.turnAt.Load() == 0 {
		t.drawTurn(nodes)
	}
	if t.reviewing || slices.Contains(t.keys, key) {
		return nil, false
	}
	t.keys, t.samples = append(t.keys, key), append(t.samples, bytes.Clone(value[:min(len(value), sampleBytes)]))
	if len(t.samples) < t.want {
		return nil, false
	}
	if train = t.offered.Load() >= t.turnAt.Load(); train {
		t.drawTurn(nodes)
	}
	t.untried.Store(false)
	samples, t.keys, t.samples, t.reviewing = t.samples, nil, nil, true
	return samples, train
}

func (t *trainer) drawTurn(nodes int) {
	span := int64(max(nodes, 1)) * valuesPerNode << min(t.turns, maxDoublings)
	t.turns++
	t.offered.Store(0)
	t.turnAt.Store(1 + t.rng.Int64N(span))
}

// review picks the dictionary that packs a sixth of the samples best. One that is trained on
// the rest must do clearly better than any known one, since every node will have to keep it.
func (p *Packer) review(samples [][]byte, train bool) {
	var trial, rest [][]byte
	for i, s := range samples {
		if i%6 == 0 {
			trial = append(trial, s)
		} else {
			rest = append(rest, s)
		}
	}
	known, best := p.known.Load().inOrder, p.current.Load()
	least := best.packedBytes(trial)
	for _, d := range known[max(len(known)-maxTried, 0):] {
		if size := d.packedBytes(trial); size < least {
			best, least = d, size
		}
	}
	if goal := least - least*(firstGain+gainStep*len(known))/1000; train && goal > 0 {
		if d := trainOn(rest); d != nil && d.packedBytes(trial) < goal {
			best = d
		}
	}
	p.trainer.mu.Lock()
	defer p.trainer.mu.Unlock()
	p.current.Store(p.add(best))
	p.trainer.reviewing = false
}

func (d *dictionary) packedBytes(values [][]byte) (total int) {
	for _, v := range values {
		d.pack(v, func(packed []byte) { total += min(len(packed), len(v)) })
		runtime.Gosched() // a node may have one thread, and calls are waiting
	}
	return total
}

// trainOn returns nil if no code would shorten the samples.
func trainOn(samples [][]byte) *dictionary {
	// Values with no run in common may still gain by the code.
	text := append(make([]byte, s2.MinDictSize), commonRuns(samples)...)
	blocks := make([]byte, 256)
	for b := range blocks {
		blocks[b] = byte(b) // so that every byte has a code
	}
	// This has a goroutine of its own, or is in a simulation, so the stack may grow.
	for dict := s2.MakeDict(text, nil); len(samples) > 0; samples = samples[1:] {
		blocks = append(blocks, dict.Encode(nil, samples[0])...)
		runtime.Gosched()
	}
	var code huff0.Scratch
	if _, _, err := huff0.Compress1X(blocks[:min(len(blocks), huff0.BlockSizeMax)], &code); err != nil {
		return nil
	}
	return newDictionary(slices.Concat(code.OutTable, text))
}

// commonRuns returns the stretches of samples that are common to several, each about once.
//
// The library's trainer takes 80 ms without a pause, gives another result each time, and
// does not promise to leave out what is particular to one value.
func commonRuns(samples [][]byte) (content []byte) {
	type tally struct {
		keys, lastSample uint16
		taken            bool
	}
	grams := map[uint64]tally{}
	gram := func(s []byte, at int) uint64 { return binary.LittleEndian.Uint64(s[at:]) }
	for i, s := range samples {
		for at := range len(s) - gramBytes + 1 {
			if t := grams[gram(s, at)]; t.keys == 0 || int(t.lastSample) != i {
				grams[gram(s, at)] = tally{keys: t.keys + 1, lastSample: uint16(i)}
			}
		}
		runtime.Gosched()
	}
	for _, s := range samples {
		for start, end := 0, 0; start+gramBytes <= len(s); start = end + 1 {
			fresh := 0
			for end = start; end+gramBytes <= len(s) && grams[gram(s, end)].keys >= minKeys; end++ {
				if !grams[gram(s, end)].taken {
					fresh++
				}
			}
			run := s[start : end+gramBytes-1]
			if fresh == 0 || fresh < len(run)/4 || len(content)+len(run) > maxTextBytes {
				continue
			}
			content = append(content, run...)
			for at := start; at < end; at++ {
				grams[gram(s, at)] = tally{keys: minKeys, taken: true}
			}
		}
		runtime.Gosched()
	}
	return content
}
