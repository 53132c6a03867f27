package wire

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// Invariant: on each connection, and in a journal from each checkpoint on, a dictionary
// comes before the first value that needs it. Both deliver a prefix of what was written.
// So whoever holds a packed value can expand it, and can pass its dictionary on.

// Dictionary carries the content of one. It belongs to no shard.
type Dictionary struct{ Content []byte }

func (m *Dictionary) walk(c *codec) { c.bytes(&m.Content, pack.MaxDictionaryBytes) }

// Begin says that whoever reads the frames from here on may have seen none before.
func (w *Writer) Begin(packer *pack.Packer) { w.packer, w.given = packer, w.given[:0] }

// packed notes a packed value that has been walked.
func (c *codec) packed(value []byte) {
	c.require(!c.reading || pack.Size(value) > 0)
	if id := pack.DictionaryOf(value); id != 0 && !slices.Contains(c.uses, id) {
		c.uses = append(c.uses, id)
	}
}

// packedIn notes the packed values of a record that has been walked: its own, or its changes'.
func (c *codec) packedIn(key []byte, r *mvcc.Record) {
	if r.Packed {
		c.packed(r.Value)
	} else if _, commit := mvcc.MarkOfCommit(key); commit {
		var left int
		inner := codec{buf: r.Value, reading: true, uses: c.uses}
		for small(&inner, &left, len(r.Value)+1); left > 0 && !inner.bad; left-- {
			inner.change(new(Change))
		}
		c.uses = inner.uses
	}
}

// giveDictionaries puts those that the last frame needs ahead of it. The frame begins at start.
func (w *Writer) giveDictionaries(start int) {
	for _, id := range w.c.uses {
		if slices.Contains(w.given, id) {
			continue
		}
		content := w.packer.Dictionary(id)
		if content == nil {
			panic(fmt.Sprintf("wire: a value is held without its dictionary %x", id))
		}
		frames := bytes.Clone(w.c.buf[start:])
		w.c.buf, w.given = w.c.buf[:start], append(w.given, id)
		w.put(0, &Dictionary{content})
		w.c.buf = append(w.c.buf, frames...)
	}
}

// takeDictionaries learns the one that m carries, or checks that those it needs have come.
func (r *Reader) takeDictionaries(m Message) error {
	if d, ok := m.(*Dictionary); ok {
		return r.Packer.Learn(d.Content)
	}
	return r.checkDictionaries(r.c.uses)
}

func (r *Reader) checkDictionaries(uses []pack.ID) error {
	for _, id := range uses {
		if r.Packer.Dictionary(id) == nil {
			return fmt.Errorf("a value came without its dictionary %x", id)
		}
	}
	return nil
}
