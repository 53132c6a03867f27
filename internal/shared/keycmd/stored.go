package keycmd

import (
	"bytes"
	"errors"
	"fmt"
)

// Whole values in their stored form, for export and import.

var builders = [...]handler{Hash: setFields("hset"), Set: (*Runner).addMembers, SortedSet: (*Runner).addScored, List: push(right, true)}

// Build returns the value that HSET, SADD, ZADD or RPUSH makes of its arguments, of which there must be some.
func Build(t Type, args [][]byte) ([]byte, error) {
	var r Runner
	err := builders[t](&r, args)
	return r.state.Value, errors.Join(err, r.broken)
}

// wellFormed reports whether commands could have made a value.
func wellFormed(t Type, value []byte) bool {
	if t == String {
		return true
	}
	var args [][]byte
	for name, item := range collectionOf(t, value).all {
		switch t {
		case Hash:
			args = append(args, name, item)
		case SortedSet:
			args = append(args, AppendDouble(nil, scoreOf(item)), name)
		default:
			args = append(args, name)
		}
	}
	rebuilt, err := Build(t, args)
	return err == nil && len(args) > 0 && bytes.Equal(rebuilt, value)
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

func collectionOf(t Type, value []byte) collection {
	return (&Runner{state: State{Type: t, Value: value}}).open(t)
}

// put is PUT type value [option ...]: SET for a value of any type.
func (r *Runner) put(args [][]byte) error {
	t, known := ParseType(args[0])
	switch {
	case len(args[1]) > MaxValueBytes:
		return ErrLargeValue
	case !known || !wellFormed(t, args[1]):
		return fmt.Errorf("ERR the value is not the stored form of a %.16q", args[0])
	}
	r.work += workPerArg * len(args[1])
	return r.setAs(t, args[1:])
}
