package mvcc

import (
	"bytes"
	"hash/maphash"
)

// Any number of keys can be crafted to have one hash, and each lookup would walk the entries of them all.
// So a chain has one key's entries. A key that finds another's at its hash gets a chain in a second
// table, by a secret hash, and keeps that until its last entry has gone.

var alikeSeed = maphash.MakeSeed()

// of returns the chain that has key's entries, if it has any. Otherwise that is nil, or another key's.
func (t *chains) of(hash uint64, key []byte) *chain {
	table, at := t.place(hash, key)
	return table.get(at)
}

// mayHave reports false only if no key with that hash has an entry.
func (t *chains) mayHave(hash uint64) bool { return t.alike != nil || t.get(hash) != nil }

func (t *chains) place(hash uint64, key []byte) (*chains, uint64) {
	if t.alike != nil {
		if second := maphash.Bytes(alikeSeed, key); t.alike.get(second) != nil {
			return t.alike, second
		}
	}
	return t, hash
}

func (t *chains) add(e *Entry) {
	table, at := t.place(e.Hash, e.Key)
	if !table.addAt(at, e) {
		if t.alike == nil {
			t.alike = new(chains)
		}
		if !t.alike.addAt(maphash.Bytes(alikeSeed, e.Key), e) {
			panic("mvcc: two keys have one secret hash")
		}
	}
}

func (t *chains) remove(e *Entry) {
	table, at := t.place(e.Hash, e.Key)
	if table.removeAt(at, e); table != t && table.used == 0 {
		t.alike = nil
	}
}

// isOf looks at the top first, which has been fetched. That may have left the store, so it proves only a match.
func (c *chain) isOf(key []byte) bool {
	return bytes.Equal(c.top.Key, key) || c.many != nil && bytes.Equal(c.many.lists[0].links[0].entry.Key, key)
}
