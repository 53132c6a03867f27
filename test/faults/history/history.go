// Package history judges a record of what clients sent and got.
//
// It knows nothing of tokens, versions or clocks. A session's causal past is
// worked out from the record alone: its own acknowledged writes, the writes that
// it read, and all that those depended on. Every written value must be unique
// for its key, so that a read names its write.
package history

import (
	"fmt"
	"strings"
	"time"
)

// Kind is what an operation did.
type Kind uint8

// The kinds of operation. A Read of several keys claims to be one snapshot.
const (
	Read Kind = iota
	Set
	Delete
)

// Miss stands for no value.
const Miss = ""

// Op is a read that was answered, or a write that was sent, with all its retries.
type Op struct {
	Kind Kind
	// After lists, by index, the operations whose tokens this one carried. For a
	// plain command it is the one before on the connection.
	After  []int
	Keys   []string
	Values []string
	// Acknowledged is false for a write that may or may not have taken effect.
	Acknowledged bool
	Plain        bool
	Node, Region string
	Began, Ended time.Duration
}

func (op *Op) String() string {
	verb := [...]string{Read: "read", Set: "set", Delete: "delete"}[op.Kind]
	if op.Plain {
		verb = "plain " + verb
	}
	const most = 4
	return fmt.Sprintf("%s %q=%.24q on %s from %v to %v", verb, op.Keys[:min(most, len(op.Keys))], op.Values[:min(most, len(op.Values))],
		op.Node, op.Began.Round(time.Microsecond), op.Ended.Round(time.Microsecond))
}

// Fault names a way in which an answer can be wrong.
type Fault string

// The wrong answers.
const (
	Invented    Fault = "a value that nobody had written"
	Stale       Fault = "a stale read"
	FalseMiss   Fault = "a false miss"
	Resurrected Fault = "a deleted value returned"
	Torn        Fault = "a torn snapshot"
	NotFresh    Fault = "a plain read missed an acknowledged write"
	Disordered  Fault = "no one order of a key's writes explains its reads"
)

// Violation is one wrong answer, with the operations that prove it.
type Violation struct {
	Fault    Fault
	Key      string
	Evidence []*Op
}

func (v Violation) String() string {
	lines := []string{fmt.Sprintf("%s, of %q:", v.Fault, v.Key)}
	for _, op := range v.Evidence {
		lines = append(lines, op.String())
	}
	return strings.Join(lines, "\n\t")
}
