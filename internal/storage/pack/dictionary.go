package pack

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/klauspost/compress/s2"
)

// ID names a dictionary by a hash of its content. Zero stands for none.
type ID uint64

// MaxDictionaryBytes bounds a dictionary's content.
const MaxDictionaryBytes = 32 << 10

// DictionaryOf returns the ID that a packed value begins with.
func DictionaryOf(packed []byte) ID {
	var id [8]byte
	copy(id[:idBytes], packed)
	return ID(binary.LittleEndian.Uint64(id[:]))
}

// dictionary is text that packed values may refer to, as if it came just before them.
type dictionary struct {
	id      ID
	content []byte
	s2      *s2.Dict
	trial
}

var noDictionary = &dictionary{}

// newDictionary returns nil if content has too few bytes for one, or too many.
func newDictionary(content []byte) *dictionary {
	if len(content) < s2.MinDictSize || len(content) > MaxDictionaryBytes {
		return nil
	}
	sum, own := sha256.Sum256(content), bytes.Clone(content)
	d := &dictionary{id: max(DictionaryOf(sum[:]), 1), content: own, s2: s2.MakeDict(own, nil)}
	d.prepareTrial()
	return d
}

type dictionaries struct {
	byID map[ID]*dictionary
	// inOrder has the latest to be learned last.
	inOrder []*dictionary
}

// Dictionary returns the content of a dictionary, or nil if it is not known.
func (p *Packer) Dictionary(id ID) []byte {
	if d := p.known.Load().byID[id]; d != nil {
		return d.content
	}
	return nil
}

// Learn adds a dictionary that came from a journal or another node.
func (p *Packer) Learn(content []byte) error {
	d := newDictionary(content)
	if d == nil {
		return fmt.Errorf("%w: a dictionary of %d bytes", ErrDamaged, len(content))
	}
	p.trainer.mu.Lock()
	defer p.trainer.mu.Unlock()
	switch known := p.add(d); {
	case known == d:
		p.trainer.untried.Store(true)
	case !bytes.Equal(known.content, content):
		return fmt.Errorf("%w: two dictionaries have the ID %x", ErrDamaged, d.id)
	}
	return nil
}

// add returns the dictionary that has d's ID from now on. It needs trainer.mu.
func (p *Packer) add(d *dictionary) *dictionary {
	known := p.known.Load()
	if old := known.byID[d.id]; old != nil {
		return old
	}
	next := &dictionaries{byID: maps.Clone(known.byID), inOrder: append(slices.Clip(known.inOrder), d)}
	next.byID[d.id] = d
	p.known.Store(next)
	return d
}

// expand fills value, which has the size that packed gives.
func (d *dictionary) expand(value, packed []byte) error {
	if d.inTrial() {
		return d.trialExpand(value, packed)
	}
	decode := s2.Decode
	if d.id != 0 {
		decode = d.s2.Decode
	}
	if _, err := decode(value, packed[idBytes:]); err != nil {
		return ErrDamaged
	}
	return nil
}
