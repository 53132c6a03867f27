package keycmd

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// Whole values in their stored form, for export and import.

var builders = [...]handler{Hash: setFields("hset"), Set: (*Runner).addMembers, SortedSet: (*Runner).addScored, List: push(right, true)}

// Build returns the value that HSET, SADD, ZADD or RPUSH makes of its arguments, of which there must be some.
func Build(t Type, args [][]byte) ([]byte, error) {
	r := Runner{work: math.MinInt, building: true} // with no limit
	err := builders[t](&r, args)
	return r.state.Value, errors.Join(err, r.broken)
}

// wellFormed reports whether commands could have made a value.
func wellFormed(t Type, value []byte) bool {
	if t == String {
		return true
	}
	c, rebuilt := collectionOf(t, value), collection{of: t, body: make([]byte, 0, len(value))}
	var last entry
	names := map[string]struct{}{}
	for at := 0; at < len(c.body); {
		name, item, next := c.entryAt(at)
		if t != List {
			if names[string(name)] = struct{}{}; len(names) == rebuilt.n {
				return false
			}
		}
		if t == SortedSet {
			if math.IsNaN(scoreOf(item)) || rebuilt.n > 0 && last.compare(name, item) >= 0 {
				return false
			}
			last.name = name
			last.putScore(scoreOf(item))
			item = last.value
		}
		rebuilt.add(name, item)
		at = next
	}
	return rebuilt.n > 0 && bytes.Equal(append(binary.AppendUvarint(nil, uint64(rebuilt.n)), rebuilt.body...), value)
}

// Within reports whether whole has every entry of part. Strings and lists must be equal.
func Within(t Type, part, whole []byte) bool {
	if t == String || t == List {
		return bytes.Equal(part, whole)
	}
	items := map[string][]byte{}
	for name, item := range collectionOf(t, whole).all {
		items[string(name)] = item
	}
	for name, item := range collectionOf(t, part).all {
		if other, has := items[string(name)]; !has || !bytes.Equal(item, other) {
			return false
		}
	}
	return true
}

// put is PUT type value [option ...]: SET for a value of any type. For a large one, see parts.go.
func (r *Runner) put(args [][]byte) error {
	t, known := ParseType(args[0])
	r.work += workPerArg * len(args[1])
	switch {
	case len(args[1]) > MaxValueBytes:
		return ErrLargeValue
	case known && len(args[1]) == 0 && len(args) > 2 && is(args[2], "STAGED"):
		return r.putStaged(t, args[3:])
	case !known || !wellFormed(t, args[1]):
		return fmt.Errorf("ERR the value is not the stored form of a %.16q", args[0])
	case len(args) > 2 && is(args[2], "STAGE"):
		return r.stage(t, collectionOf(t, args[1]), args[3:])
	}
	err := r.setAs(t, args[1:])
	if s := &r.state; s.Replaced && s.Type != String && !s.Paged() && len(s.Value) > r.sizes().Large {
		r.join(collectionOf(s.Type, s.Value))
	}
	return err
}
