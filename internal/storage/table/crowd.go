package table

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// The hash has no secret, so a writer can fill one segment with keys that it has crafted. They
// slow each other down, and must be stopped without stopping others' keys that belong there too.
// What tells them apart is their text: a writer that is held to some prefixes cannot vary those.
// So a crowd is divided by stems, the longest beginnings of its keys that come in few kinds.

const (
	// CrowdKeys is far more than chance gives a segment.
	CrowdKeys = 8192
	// A stem has up to stemBytes, a crowd up to maxStems, and each is full with stemKeys. Stems
	// shorten as more come, so a crowd grows by the product of the three at most.
	stemBytes, maxStems, stemKeys = 64, 64, 8
)

// crowd counts the keys of a segment by their stems.
type crowd struct {
	keys, length int
	stems        map[string]int
}

// Crowded reports whether key is absent, and the table has too many keys with hashes
// like its own, of which several begin as it does. The caller must then refuse it.
func (t *Table) Crowded(key []byte) bool {
	x := t.index
	if x == nil || x.depth < maxDepth {
		return false
	}
	s, _, b := t.find(tagOf(keyspace.Hash(key)), key)
	if b != nil || s.used < CrowdKeys {
		return false
	}
	// Counting is dear, so it waits until the crowd has changed by a stem's worth.
	c := x.crowds[s.first]
	if c == nil || max(c.keys-s.used, s.used-c.keys) >= stemKeys {
		if x.crowds == nil || len(x.crowds) > t.keys/CrowdKeys { // some have dispersed
			x.crowds = map[tag]*crowd{}
		}
		c = x.count(s)
		x.crowds[s.first] = c
	}
	return c.stems[string(c.stem(key))] >= stemKeys
}

func (x *index) count(s segment) *crowd {
	c := &crowd{keys: s.used, length: stemBytes, stems: map[string]int{}}
	for _, slot := range s.slots {
		if slot != 0 {
			c.stems[string(c.stem(block(x.arena.Block(slot.ref())).key()))]++
		}
		for len(c.stems) > maxStems {
			c.shorten()
		}
	}
	return c
}

// stem goes by the name of a group, as grants do.
func (c *crowd) stem(key []byte) []byte {
	name := bytes.TrimPrefix(key, []byte(keyspace.GroupPrefix))
	return name[:min(len(name), c.length)]
}

func (c *crowd) shorten() {
	c.length--
	shorter := map[string]int{}
	for stem, keys := range c.stems {
		shorter[stem[:min(len(stem), c.length)]] += keys
	}
	c.stems = shorter
}
