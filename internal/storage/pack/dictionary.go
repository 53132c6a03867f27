package pack

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
)

// ID names a dictionary by a hash of its content. Zero stands for none.
type ID uint64

// MaxDictionaryBytes bounds a dictionary's content.
const MaxDictionaryBytes = 32 << 10

// dictionary has text that packed values may refer to, as if it came just before them, and a
// Huffman code that they need not carry. Its content is a byte for its audience, the code's
// table, and then the text.
type dictionary struct {
	id      ID
	content []byte
	text    *s2.Dict
	code    *huff0.Scratch
	decoder *huff0.Decoder
	// labelsOnly says that it may pack new values.
	labelsOnly bool
}

var noDictionary = &dictionary{}

// newDictionary returns nil if content is not that of one.
func newDictionary(content []byte) *dictionary {
	if len(content) == 0 || len(content) > MaxDictionaryBytes {
		return nil
	}
	sum, content := sha256.Sum256(content), bytes.Clone(content)
	code, text, err := huff0.ReadTable(content[1:], nil)
	if err != nil || len(text) < s2.MinDictSize {
		return nil
	}
	return &dictionary{
		id: max(DictionaryOf(sum[:]), 1), content: content, text: s2.MakeDict(text, nil), code: code, decoder: code.Decoder(),
		labelsOnly: bytes.HasPrefix(text, labelsOnly),
	}
}

func (d *dictionary) suits(audience Audience) bool {
	return d.id == 0 || Audience(d.content[0]) == audience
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

// Dictionaries yields the content of each that is known, in the order of their learning.
func (p *Packer) Dictionaries() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, d := range p.known.Load().inOrder {
			if !yield(d.content) {
				return
			}
		}
	}
}

// Learn adds a dictionary that came from a journal or another node.
func (p *Packer) Learn(content []byte) error {
	if sum := sha256.Sum256(content); len(content) > 0 && bytes.Equal(p.Dictionary(DictionaryOf(sum[:])), content) {
		return nil // as on every new connection
	}
	d := newDictionary(content)
	if d == nil {
		return fmt.Errorf("%w: a dictionary of %d bytes", ErrDamaged, len(content))
	}
	if !bytes.Equal(p.add(d).content, content) {
		return fmt.Errorf("%w: two dictionaries have the ID %x", ErrDamaged, d.id)
	}
	return nil
}

// add returns the dictionary that has d's ID from now on.
func (p *Packer) add(d *dictionary) *dictionary {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.known.Load()
	if old := known.byID[d.id]; old != nil {
		return old
	}
	next := &dictionaries{byID: maps.Clone(known.byID), inOrder: append(slices.Clip(known.inOrder), d)}
	next.byID[d.id] = d
	p.known.Store(next)
	return d
}
