package keycmd

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A call may use several keys of one hash tag, since one shard holds those. Handlers know only the
// key that the Runner has turned to.

// MaxKeys is how many a call may use. All the values that it writes count towards one MaxValueBytes.
const MaxKeys = 16

var (
	// ErrAcrossTags refuses a call whose keys may be on different shards.
	ErrAcrossTags = errors.New("ERR the keys of a script, a WATCH, or whatever reads and writes in one step must have one hash tag, as {flight}:12A and {flight}:12B do; nothing was changed")
	// ErrManyKeys refuses one of over MaxKeys.
	ErrManyKeys = fmt.Errorf("ERR a script, a WATCH, or whatever reads and writes in one step may use up to %d keys; nothing was changed", MaxKeys)
	// ErrUndeclared refuses a key that a call may not come to by itself.
	ErrUndeclared = errors.New("ERR the script or command must declare this key; nothing was changed")

	errBadKey      = fmt.Errorf("ERR a key is reserved, or over the limit of %d bytes; nothing was changed", keyspace.MaxKeyBytes)
	errLargeValues = fmt.Errorf("ERR the values would add up to over the limit of %d bytes for one decision; nothing was changed", MaxValueBytes)
)

// Effect is what a call has made of one key.
type Effect struct {
	Key  []byte
	Next State
	// Deleted says that it deleted the key, even if that had no value and so did not change. Retimed
	// says that it set the key's TTL, even to none.
	Changed, Deleted, Retimed bool

	before State
}

// Effects has one for each key that the last Run used, beginning with its call's. They are good until the next.
func (r *Runner) Effects() []Effect { return r.effects }

// AddKeys appends to a call's keys those that it lacks, or says why no call may have them all.
func AddKeys(keys [][]byte, more ...[]byte) ([][]byte, error) {
	for _, key := range more {
		if slices.ContainsFunc(keys, func(known []byte) bool { return bytes.Equal(known, key) }) {
			continue
		}
		if len(keys) > 0 {
			if err := checkFellow(keys[0], key, len(keys)); err != nil {
				return keys, err
			}
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func checkFellow(first, key []byte, others int) error {
	switch {
	case !bytes.Equal(keyspace.Tag(first), keyspace.Tag(key)):
		return ErrAcrossTags
	case others >= MaxKeys:
		return ErrManyKeys
	}
	return nil
}

// On appends a command that runs another on the first of some keys, in place of its call's. A script gets all as
// its KEYS. One that has been given its keys keeps them.
func On(dst []byte, keys [][]byte, command []byte) ([]byte, error) {
	if keys, _ := unwrap(command); keys != nil {
		return append(dst, command...), nil
	}
	start := len(dst)
	dst, err := appendArgs(binary.AppendUvarint(append(dst, codeOn), uint64(len(keys))), start, keys)
	if err == nil && len(dst)-start+len(command) > MaxCommandBytes {
		return dst[:start], ErrLargeCommand
	}
	return append(dst, command...), err
}

// unwrap reverses On. Any other command has no keys.
func unwrap(command []byte) (keys [][]byte, inner []byte) {
	if len(command) == 0 || command[0] != codeOn {
		return nil, command
	}
	count, size := binary.Uvarint(command[1:])
	at := 1 + max(size, 0)
	for ; count > 0 && at < len(command); count-- {
		var key []byte
		key, at = itemAt(command, at)
		keys = append(keys, key)
	}
	if len(keys) == 0 || at >= len(command) {
		return nil, nil
	}
	return keys, command[at:]
}

func inner(command []byte) []byte {
	_, command = unwrap(command)
	return command
}

// Named appends the keys that an encoded command names, besides its call's. They point into it, and may repeat.
func Named(keys [][]byte, command []byte) [][]byte {
	on, command := unwrap(command)
	keys = append(keys, on...)
	switch {
	case len(command) == 0:
	case command[0] == codeTransaction:
		commands, _ := splitItems(nil, command[1:])
		for _, one := range commands {
			keys = Named(keys, one)
		}
	case int(command[0]) < len(specs) && specs[command[0]].keyStep != 0:
		if spec, args := decode(command, nil); spec != nil {
			for i := spec.keysFrom; i < len(args); i += spec.keyStep {
				keys = append(keys, args[i])
			}
		}
	}
	return keys
}

// turnTo reports false if the call may not use a key, which breaks it.
func (r *Runner) turnTo(key []byte) bool {
	if r.broken != nil || bytes.Equal(r.effects[r.at].Key, key) {
		return r.broken == nil
	}
	i := slices.IndexFunc(r.effects, func(e Effect) bool { return bytes.Equal(e.Key, key) })
	if i < 0 {
		if i, r.broken = len(r.effects), r.fetch(key); r.broken != nil {
			return false
		}
	}
	r.leaveKey()
	e := &r.effects[i]
	r.at, r.state, r.changed, r.deleted, r.retimed = i, e.Next, e.Changed, e.Deleted, e.Retimed
	return true
}

func (r *Runner) leaveKey() {
	e := &r.effects[r.at]
	e.Next, e.Changed, e.Deleted, e.Retimed = r.state, r.changed, r.deleted, r.retimed
}

func (r *Runner) fetch(key []byte) error {
	if r.call.Key == nil {
		return ErrUndeclared
	}
	if err := checkFellow(r.call.Key, key, len(r.effects)); err != nil {
		return err
	}
	if r.call.Other != nil && (keyspace.Reserved(key) || len(key) > keyspace.MaxKeyBytes) {
		return errBadKey
	}
	return r.fetchAny(key)
}

func (r *Runner) fetchAny(key []byte) error {
	if r.call.Other == nil {
		return ErrUndeclared
	}
	s, err := r.call.Other(key)
	if err == nil {
		s = s.at(r.call.Now)
		r.effects, r.work = append(r.effects, Effect{Key: key, Next: s, before: s}), r.work+len(s.Value)/bytesPerWork
	}
	return err
}

// at returns a state as a call finds it at a time.
func (s State) at(now stamp.Time) State {
	if !s.Found || s.Deadline != 0 && s.Deadline <= now {
		return State{}
	}
	s.Replaced = false
	return s
}

// endKeys completes the Effects, and undoes them if the call is broken.
func (r *Runner) endKeys(replyBytes int) {
	r.leaveKey()
	written := 0
	for i := range r.effects {
		if e := &r.effects[i]; e.Changed {
			written += len(e.Next.Value)
		}
	}
	if written > MaxValueBytes && r.broken == nil {
		r.broken = errLargeValues
	}
	if written+r.pager.bytes+replyBytes > maxDecidedBytes {
		r.breakWith(errManyEntries)
	}
	if r.pager.lent = nil; r.broken != nil {
		r.pager.reset()
	}
	for i := 0; r.broken != nil && i < len(r.effects); i++ {
		e := &r.effects[i]
		*e = Effect{Key: e.Key, Next: e.before}
	}
}

// eachKey visits the key at hand, and then every step'th of some others, with its place among those or -1.
func (r *Runner) eachKey(others [][]byte, step int, visit func(i int)) {
	own := r.effects[r.at].Key
	visit(-1)
	for i := 0; i < len(others) && r.turnTo(others[i]); i += step {
		visit(i)
	}
	r.turnTo(own)
}

// found counts those of them that have values.
func (r *Runner) found(others [][]byte, step int) (n int) {
	r.eachKey(others, step, func(int) {
		if r.state.Found {
			n++
		}
	})
	return n
}

func (r *Runner) exists(others [][]byte) error { return r.replyInt(r.found(others, 1)) }

func (r *Runner) del(others [][]byte) error {
	n := 0
	r.eachKey(others, 1, func(int) {
		if r.state.Found {
			n++
		}
		r.remove()
	})
	return r.replyInt(n)
}

func (r *Runner) mget(others [][]byte) error {
	r.out = r.out.Array(1 + len(others))
	start := len(r.out)
	r.eachKey(others, 1, func(int) {
		if r.out = r.out.bulkOrNull(r.state.Value, r.state.Found && r.state.Type == String); len(r.out)-start > MaxReplyBytes {
			r.broken = errLargeReply
		}
	})
	return nil
}

// setPairs takes the first key's value, and then the other keys with theirs.
func (r *Runner) setPairs(args [][]byte) {
	r.eachKey(args[1:], 2, func(i int) {
		if i < 0 {
			r.replace(args[0], Lifetime{})
		} else {
			r.replace(args[i+2], Lifetime{})
		}
	})
}

func (r *Runner) mset(args [][]byte) error {
	r.setPairs(args)
	return r.replyOK()
}

func (r *Runner) msetNX(args [][]byte) error {
	absent := r.found(args[1:], 2) == 0
	if absent {
		r.setPairs(args)
	}
	return r.replyBool(absent)
}

// holdAll is HOLDALL key value milliseconds [key ...]: MSETNX with one value, and a TTL unless that is zero.
func (r *Runner) holdAll(args [][]byte) (err error) {
	var life Lifetime
	if string(args[1]) != "0" {
		if life.TTL, err = ParseTTL(args[1], stamp.Millisecond, "holdall"); err != nil {
			return err
		}
	}
	absent := r.found(args[2:], 1) == 0
	if absent {
		r.eachKey(args[2:], 1, func(int) { r.replace(args[0], life) })
	}
	return r.replyBool(absent)
}

// rename makes RENAME, and RENAMENX, which keeps a value that has the new name.
func rename(keeps bool) handler {
	return func(r *Runner, args [][]byte) error {
		from, moved := r.effects[r.at].Key, r.state
		if !moved.Found {
			return errors.New("ERR no such key")
		}
		if !r.turnTo(args[0]) {
			return nil
		}
		moves := !bytes.Equal(from, args[0]) && (!keeps || !r.state.Found)
		if moves {
			r.store(moved.Type, moved.Value)
			r.state.Deadline, r.retimed = moved.Deadline, true
			if r.turnTo(from) {
				r.remove()
			}
		}
		if keeps {
			return r.replyBool(moves)
		}
		return r.replyOK()
	}
}
