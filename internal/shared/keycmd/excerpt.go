package keycmd

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A command that only reads runs where its client is, on the values that a read has brought. For a large collection
// that is an excerpt: its head, and then each page that the command needs, as a uvarint for its number and an item.
// The replica finds those by a trial run.

// cutShort is the number of an empty page that ends an excerpt which had no room for more.
const cutShort = math.MaxUint64

// AppendTrial adds a command on a key to those that a read brings.
func AppendTrial(trials, key, command []byte) []byte {
	return appendItem(appendItem(trials, key), command)
}

// Excerpts runs the trials whose keys are among some. It returns the values of those keys, with the pages that were
// read of each. It reports false if any was missing, or from after its head.
func (r *Runner) Excerpts(trials []byte, keys [][]byte, states []State, now stamp.Time, page func(keyspace.PageName) []byte) (values [][]byte, whole bool) {
	x := excerpts{page: page, taken: map[keyspace.PageName]bool{}, of: map[uint64][]byte{}}
	place := func(key []byte) int {
		return slices.IndexFunc(keys, func(known []byte) bool { return bytes.Equal(known, key) })
	}
	call := Call{Now: now, Page: x.take, Other: func(key []byte) (State, error) {
		if i := place(key); i >= 0 {
			return states[i], nil
		}
		return State{}, ErrUndeclared
	}}
	var reply Reply
	for at, work := 0, 0; at < len(trials); {
		call.Key, at = itemAt(trials, at)
		call.Command, at = itemAt(trials, at)
		if i := place(call.Key); i >= 0 && (states[i].Paged() || len(Named(nil, call.Command)) > 0) {
			if x.short = x.short || work > maxWork; x.short {
				break
			}
			r.trying = !HasScript(call.Command)
			reply, _, _ = r.Run(reply[:0], call, states[i])
			if r.trying = false; r.Torn() && !x.short {
				return nil, false
			}
			work += r.work
		}
	}
	for _, s := range states {
		if collection, _ := keyspace.HeadOf(s.Value); s.Paged() {
			if s.Value = slices.Concat(s.Value, x.of[collection]); x.short {
				s.Value = appendPage(s.Value, cutShort, nil)
			}
		}
		values = append(values, s.Value)
	}
	return values, true
}

// excerpts has the pages that trials have read, by collection.
type excerpts struct {
	page  func(keyspace.PageName) []byte
	taken map[keyspace.PageName]bool
	of    map[uint64][]byte
	bytes int
	short bool
}

func (x *excerpts) take(name keyspace.PageName) []byte {
	page := x.page(name)
	if x.taken[name] {
		return page
	}
	if x.bytes += len(page) + 2*binary.MaxVarintLen32; x.bytes > maxDecidedBytes {
		x.short = true
		return nil
	}
	x.taken[name], x.of[name.Collection] = true, appendPage(x.of[name.Collection], name.Number, page)
	return page
}

func appendPage(excerpt []byte, number uint64, page []byte) []byte {
	return appendItem(binary.AppendUvarint(excerpt, number), page)
}

// borrow takes the pages that follow a collection's head.
func (p *pager) borrow(collection uint64, excerpt []byte) {
	taken := keyspace.PageName{Collection: collection}
	if len(excerpt) == 0 || p.lent[taken] != nil {
		return
	}
	if p.lent == nil {
		p.lent = map[keyspace.PageName][]byte{}
	}
	for at := 0; at < len(excerpt); {
		number, size := binary.Uvarint(excerpt[at:])
		p.lent[keyspace.PageName{Collection: collection, Number: number}], at = itemAt(excerpt, at+max(size, 1))
	}
	p.lent[taken] = excerpt
}

// lentPage returns one of those, or why there is none.
func (p *pager) lentPage(name keyspace.PageName) ([]byte, error) {
	if page, lent := p.lent[name]; lent {
		return page, nil
	}
	if _, short := p.lent[keyspace.PageName{Collection: name.Collection, Number: cutShort}]; short {
		return nil, errManyEntries
	}
	return nil, errNoExcerpt
}
