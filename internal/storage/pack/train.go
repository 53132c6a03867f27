package pack

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
)

// trainer decides which dictionary packs an audience's values. It samples them, and
// reviews the choice when another node's dictionary has come, or when its own turn to train
// has. Turns are drawn further apart the more nodes there are, so that the first to train
// usually spares the rest, and further each time, so that steady data costs next to nothing.
type trainer struct {
	*Packer
	audience Audience
	current  atomic.Pointer[dictionary]

	mu sync.Mutex // guards the rest
	// untilTurn counts values down, and tried is how many dictionaries were known at the last review.
	untilTurn, turns, tried int
	keys                    []uint64
	samples                 [][]byte
	reviewing               bool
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

	// A dictionary has only runs of gramBytes of labels that occur under minKeys different keys.
	gramBytes, minKeys = 8, 5
	// maxTextBytes leaves room for the code.
	maxTextBytes = MaxDictionaryBytes - 512
)

// Sample offers a value to train on, with its key's hash and the number of nodes that may do
// the same. What it shares with other keys' values may end up with any of its audience.
func (p *Packer) Sample(key uint64, value []byte, audience Audience, nodes int) {
	t := p.trainers[audience].Load()
	if t == nil {
		t = &trainer{Packer: p, audience: audience}
		t.current.Store(noDictionary)
		t.drawTurn(nodes)
		p.trainers[audience].CompareAndSwap(nil, t)
	}
	if samples, train := t.offer(key, value, nodes); samples != nil {
		p.cfg.Spawn(func() { t.review(samples, train) })
	}
}

// offer returns the samples once there are enough, and whether it is the node's turn to train.
func (t *trainer) offer(key uint64, value []byte, nodes int) (samples [][]byte, train bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.untilTurn--
	if t.untilTurn > 0 && t.tried == len(t.known.Load().inOrder) || t.reviewing || slices.Contains(t.keys, key) {
		return nil, false
	}
	t.keys, t.samples = append(t.keys, key), append(t.samples, bytes.Clone(value[:min(len(value), sampleBytes)]))
	if len(t.samples) < t.cfg.Samples {
		return nil, false
	}
	train = t.untilTurn <= 0
	if train {
		t.drawTurn(nodes)
	}
	samples, t.keys, t.samples, t.reviewing = t.samples, nil, nil, true
	return samples, train
}

func (t *trainer) drawTurn(nodes int) {
	t.Packer.mu.Lock()
	defer t.Packer.mu.Unlock()
	t.untilTurn = t.rng.IntN(max(nodes, 1) * valuesPerNode << min(t.turns, maxDoublings))
	t.turns++
}

// review picks the dictionary that packs a sixth of the samples best. One that is trained on
// the rest must do clearly better than any known one, since other nodes will have to keep it.
func (t *trainer) review(samples [][]byte, train bool) {
	var trial, rest [][]byte
	for i, s := range samples {
		if i%6 == 0 {
			trial = append(trial, s)
		} else {
			rest = append(rest, s)
		}
	}
	known, best := t.known.Load().inOrder, t.current.Load()
	least, tried := best.packedBytes(trial), len(known)
	known = slices.DeleteFunc(slices.Clone(known), func(d *dictionary) bool { return !d.suits(t.audience) || !d.labelsOnly })
	for _, d := range known[max(len(known)-maxTried, 0):] {
		if size := d.packedBytes(trial); size < least {
			best, least = d, size
		}
	}
	if goal := least - least*(firstGain+gainStep*len(known))/1000; train && goal > 0 {
		if d := trainOn(rest, t.audience); d != nil && d.packedBytes(trial) < goal {
			best = t.add(d)
		}
	}
	t.current.Store(best)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tried, t.reviewing = tried, false
}

func (d *dictionary) packedBytes(values [][]byte) (total int) {
	for _, v := range values {
		d.pack(v, func(packed []byte) { total += min(len(packed), len(v)) })
		runtime.Gosched() // a node may have one thread, and calls are waiting
	}
	return total
}

// trainOn returns nil if no code would shorten the samples.
func trainOn(samples [][]byte, audience Audience) *dictionary {
	// Values with no run in common may still gain by the code.
	text := slices.Concat(labelsOnly, commonRuns(samples))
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
	return newDictionary(slices.Concat([]byte{byte(audience)}, code.OutTable, text))
}

// commonRuns returns the stretches of samples' labels that are common to several, each about once.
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
	var pieces [][]byte
	for i, sample := range samples {
		for _, s := range labels.FindAll(sample, -1) {
			pieces = append(pieces, s)
			for at := range len(s) - gramBytes + 1 {
				if t := grams[gram(s, at)]; t.keys == 0 || int(t.lastSample) != i {
					grams[gram(s, at)] = tally{keys: t.keys + 1, lastSample: uint16(i)}
				}
			}
		}
		runtime.Gosched()
	}
	for _, s := range pieces {
		for end := 0; end+gramBytes <= len(s); end++ {
			start, fresh := end, 0
			for ; end+gramBytes <= len(s) && grams[gram(s, end)].keys >= minKeys; end++ {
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
	}
	return content
}
