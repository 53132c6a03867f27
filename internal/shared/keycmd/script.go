package keycmd

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// An Interpreter runs scripts, which reach their keys by Script.Call.
type Interpreter interface {
	// Run appends the script's reply. An error is the reply instead, and undoes the script's changes.
	Run(dst Reply, script Script) (Reply, error)
}

// Script is one run of a script.
type Script struct {
	Source []byte
	// Keys are those that the script declares.
	Keys, Args [][]byte

	runner              *Runner
	readOnly, publishes bool
}

// EncodeScript appends a command that runs a script. In a Call with a nil Key, it has no key.
func EncodeScript(dst, source []byte, args [][]byte, readOnly bool) ([]byte, error) {
	code := byte(codeScript)
	if readOnly {
		code = codeReadOnlyScript
	}
	return appendArgs(appendItem(append(dst, code), source), len(dst), args)
}

// RunsScript reports whether an encoded command is a script.
func RunsScript(command []byte) bool {
	command = inner(command)
	return len(command) > 0 && (command[0] == codeScript || command[0] == codePublishingScript || command[0] == codeReadOnlyScript)
}

// HasScript is RunsScript, for a transaction's commands too.
func HasScript(command []byte) bool {
	return !each(command, func(*Spec, [][]byte) bool { return true })
}

func (r *Runner) script(keys [][]byte, body []byte, code byte) {
	items, ok := splitItems(append(make([][]byte, 0, 8), r.call.Key), body)
	switch {
	case !ok || len(items) < 2:
		r.broken = errDamaged
		return
	case r.Scripts == nil:
		r.broken = errors.New("ERR scripts need a real server")
		return
	}
	s := Script{Keys: items[:1], Source: items[1], Args: items[2:], runner: r, readOnly: code == codeReadOnlyScript, publishes: code == codePublishingScript}
	if keys != nil || r.call.Key == nil {
		s.Keys = keys
	}
	// Any of a transaction's scripts may need compiling. The first is free, so that a long one has its whole limit.
	if !slices.ContainsFunc(r.sources, func(source []byte) bool { return bytes.Equal(source, s.Source) }) {
		if r.sources = append(r.sources, s.Source); len(r.sources) > 1 {
			if r.broken = s.Spend(workPerSourceByte * len(s.Source)); r.broken != nil {
				return
			}
		}
	}
	dst := r.out
	if r.out, r.broken = r.Scripts.Run(dst, s); r.broken != nil {
		r.out = dst
	} else if len(r.messages) > 0 {
		r.out = slices.Insert(r.out, len(dst), r.messages...)
	}
	r.messages = nil
}

// Now returns the time, which stands still while a script runs.
func (s *Script) Now() stamp.Time { return s.runner.call.Now }

// Fingerprint tells apart runs of one instant, to seed their random numbers.
func (s *Script) Fingerprint() uint64 {
	r := s.runner
	return xxhash.Sum64(r.call.Key) + 3*xxhash.Sum64(r.call.Command) + 5*xxhash.Sum64(r.state.Value)
}

// Spend counts about so many nanoseconds of work. An error must end the script.
func (s *Script) Spend(work int) error {
	if s.runner.work += work; s.runner.work > maxWork {
		return errMuchWork
	}
	return nil
}

// Compiled notes that the script was in no cache. That must not change the outcome, so it is not spent.
func (s *Script) Compiled() { s.Prepare(workPerSourceByte * len(s.Source)) }

// Prepare counts work that sets a run up, and is no part of the script's limit.
func (s *Script) Prepare(work int) { s.runner.preparing += work }

// Call appends the reply to a command, whose words include its key. An error must end the script.
func (s *Script) Call(dst Reply, words [][]byte) (Reply, error) {
	r, spec := s.runner, Find(words[0])
	switch {
	case len(words) == 1 && is(words[0], "TIME"):
		seconds, micros := int64(s.Now()/stamp.Second), int64(s.Now()%stamp.Second)
		return dst.Array(2).Bulk(strconv.AppendInt(nil, seconds, 10)).Bulk(strconv.AppendInt(nil, micros, 10)), nil
	case is(words[0], "PUBLISH"), is(words[0], "SPUBLISH"):
		return s.publish(dst, words)
	case spec == nil:
		return dst.Error(fmt.Sprintf("ERR Unknown command called from script: %.64q is not a command on a key", words[0])), nil
	case !spec.takes(len(words) - 2):
		return dst.Error("ERR Wrong number of args calling command from script"), nil
	case len(s.Keys) == 0:
		return dst, ErrUndeclared
	case !r.turnTo(words[1]):
		return dst, r.broken
	case s.readOnly && spec.Writes:
		return dst.Error("ERR Write commands are not allowed from read-only scripts."), nil
	}
	r.out = dst
	r.runSpec(spec, words[2:])
	return r.out, r.broken
}
