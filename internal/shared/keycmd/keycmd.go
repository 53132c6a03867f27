// Package keycmd is Redis's commands on a key, or on a few of one hash tag, as pure functions of their states.
//
// The server that takes a command checks it with Encode. Whoever holds the key then gives
// those bytes, the key's State and the time to a Runner, and gets the next State and a
// Reply. The same inputs always give the same outputs.
//
//	commands and their bytes   table, encode, transaction, script, kin, publish
//	several keys               several
//	replies                    reply
//	any type                   keys, lifetime
//	strings                    strings, numbers
//	other types                hash, set, sortedset, ranges, list, scan, stored
//	what those work on         contents; collection for a small value's format
//	large collections          paged, tree, pages, excerpt, parts
package keycmd

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const (
	// MaxValueBytes limits a value that a command writes in one piece, and what it reads of a large collection.
	MaxValueBytes = 1 << 20
	// MaxCollectionBytes limits all the entries of a large collection, which an export holds in one piece.
	MaxCollectionBytes = 512 << 20
	// MaxCommandBytes lets SET IFEQ replace one full value with another.
	MaxCommandBytes = 2*MaxValueBytes + 64<<10
	// MaxReplyBytes lets a reply list a full value of the shortest items.
	MaxReplyBytes = 2*MaxValueBytes + 64<<10

	// maxWork limits how long a transaction or script keeps its node from other calls. Work is
	// counted, not timed, so that a command has one outcome. A unit is about a nanosecond.
	maxWork        = 10_000_000
	workPerCommand = 100
	workPerArg     = 100
	workPerItem    = 8
	bytesPerWork   = 4
	// workPerSourceByte is for preparing a script. The others are for reading a number.
	workPerSourceByte = 200
	workPerDecimal    = 1000
	workPerDigit      = 30
)

// Type is a value's type. The numbers are stored, and never change.
type Type uint8

// The types.
const (
	String Type = iota
	Hash
	Set
	SortedSet
	List
)

var typeNames = [...]string{"string", "hash", "set", "zset", "list"}

// String returns the name that TYPE gives.
func (t Type) String() string {
	if int(t) >= len(typeNames) {
		return "unknown"
	}
	return typeNames[t]
}

// ParseType reverses Type.String.
func ParseType(name []byte) (Type, bool) {
	for t, known := range typeNames {
		if is(name, known) {
			return Type(t), true
		}
	}
	return 0, false
}

// State is what a key holds.
type State struct {
	Found bool
	Type  Type
	// Value is never modified. That of a result may point into the command, or the value before.
	Value []byte
	// Deadline is zero for a value with no TTL.
	Deadline stamp.Time
	// Replaced says of a result that a command has stored its value, and not only changed its TTL.
	Replaced bool
}

// Call is a command with its circumstances.
type Call struct {
	Key, Command []byte
	// Now says whether a value has expired, and a new TTL counts from it.
	Now stamp.Time
	// Other, unless nil, returns the state of another key of the same tag. Its error breaks the call.
	Other func(key []byte) (State, error)
	// Page, unless nil, returns a page of a large collection, or nil if there is none. Its bytes must be good for one command.
	Page func(keyspace.PageName) []byte
	// NewCollection returns a name that no collection of the shard has had. If it is nil, none becomes large.
	NewCollection func() uint64
	// LostAt is when the shard last lost writes, or went back to a backup. It is zero if it never has.
	LostAt stamp.Time
}

// These read as Redis's do, because clients and their users look for the words.
var (
	ErrWrongType  = errors.New("WRONGTYPE Operation against a key holding the wrong kind of value")
	ErrSyntax     = errors.New("ERR syntax error")
	ErrNotInteger = errors.New("ERR value is not an integer or out of range")
)

// ErrLargeValue refuses one of over MaxValueBytes.
var ErrLargeValue = fmt.Errorf("ERR the value would be over the limit of %d bytes for this command; nothing was changed", MaxValueBytes)

var (
	errDamaged    = errors.New("ERR the command was damaged between servers")
	errLargeReply = fmt.Errorf("ERR the reply would be over the limit of %d bytes for this command; nothing was changed", MaxReplyBytes)
	errMuchWork   = errors.New("ERR the transaction or script has used up its limit of work, which is about 10 ms; nothing was changed")
)

// A Runner runs commands, one at a time. The zero Runner refuses scripts.
type Runner struct {
	Scripts Interpreter
	// Sizes, unless zero, replace the usual ones.
	Sizes Sizes

	call Call
	// effects has the keys that it has used. State and the three flags are those of the one at.
	effects []Effect
	at      int
	state   State
	changed bool
	deleted bool
	retimed bool
	out     Reply
	work    int
	// broken is the limit that the call has passed, which undoes all of it.
	broken error
	words  [][]byte
	pager  pager
	// building says that a value in one piece may be as long as a large collection.
	building bool
	// trying says that nobody reads the reply, so it need list no entries.
	trying bool
	// sources has the call's different scripts, and preparing is the work to compile them and set them up.
	sources   [][]byte
	preparing int
	// messages are those of the script that is running.
	messages Reply
}

// Run appends the command's reply to dst, and returns the key's next state; Effects has those of any others. A failure is
// a reply too. It changes nothing, except that, as in Redis, the other commands of a transaction stand.
func (r *Runner) Run(dst Reply, call Call, s State) (reply Reply, next State, changed bool) {
	s = s.at(call.Now)
	clear(r.effects)
	r.effects, r.at = append(r.effects[:0], Effect{Key: call.Key, before: s}), 0
	r.call, r.state, r.changed, r.deleted, r.out, r.work, r.broken = call, s, false, false, dst, 0, nil
	r.preparing, r.retimed = 0, false
	r.pager.reset()
	r.runOne(call.Command)
	if len(r.out)-len(dst) > MaxReplyBytes {
		r.broken = errLargeReply
	}
	r.endKeys(len(r.out) - len(dst))
	if reply = r.out; r.broken != nil {
		reply = reply[:len(dst)].Error(r.broken.Error())
	}
	clear(r.sources)
	r.call, r.state, r.out, r.sources = Call{}, State{}, nil, r.sources[:0]
	return reply, r.effects[0].Next, r.effects[0].Changed
}

// Work estimates how many nanoseconds the last Run took.
func (r *Runner) Work() int { return r.work }

// Preparing estimates how many more it took to compile its scripts and set them up, and will take to publish its pages.
func (r *Runner) Preparing() int { return r.preparing }

// runOne runs a transaction, a script, or a command of the table.
func (r *Runner) runOne(command []byte) {
	keys, command := unwrap(command)
	key := r.call.Key
	if keys != nil {
		key = keys[0]
	}
	switch {
	case !r.turnTo(key):
		return
	case len(command) > 0 && command[0] == codeTransaction:
		r.transaction(command[1:])
		return
	case RunsScript(command):
		r.script(keys, command[1:], command[0])
		return
	}
	spec, args := decode(command, r.words[:0])
	if spec == nil {
		r.broken = errDamaged
		return
	}
	r.runSpec(spec, args)
	clear(args)
	r.words = args
}

func (r *Runner) runSpec(spec *Spec, args [][]byte) {
	if r.work > maxWork {
		r.broken = errMuchWork
		return
	}
	r.work += workPerCommand + workPerArg*len(args) + workPerItem*r.state.items() + len(r.state.Value)/bytesPerWork
	start := len(r.out)
	r.pager.reads = 0
	var err error
	if !r.state.Found || spec.on == anyType || spec.on == r.state.Type {
		err = spec.run(r, args)
	} else {
		err = r.mismatch(spec, args)
	}
	if err != nil {
		r.out = r.out[:start].Error(err.Error())
	} else if r.state.Found && spec.adds() {
		r.state.Replaced, r.changed = true, true
	}
}

// mismatch returns the error for a value of another type. Most of Redis's commands check
// their arguments before that, and a run on no value finds what is wrong with those.
func (r *Runner) mismatch(spec *Spec, args [][]byte) error {
	switch spec.Name {
	case "incrbyfloat", "lindex", "lset":
		return ErrWrongType
	}
	trial := Runner{work: r.work}
	err := spec.run(&trial, args)
	r.work = trial.work
	return cmp.Or(err, ErrWrongType)
}

// store replaces the value, and keeps its TTL.
func (r *Runner) store(t Type, value []byte) {
	if len(value) > MaxValueBytes && (!r.building || len(value) > MaxCollectionBytes) {
		r.broken = ErrLargeValue
		return
	}
	r.state.Found, r.state.Type, r.state.Value, r.state.Replaced, r.changed = true, t, value, true, true
}

func (r *Runner) remove() {
	if r.deleted = true; r.state.Found {
		r.state, r.changed = State{}, true
	}
}

func (r *Runner) replyInt(n int) error {
	r.out = r.out.Int(int64(n))
	return nil
}

func (r *Runner) replyBool(yes bool) error {
	r.out = r.out.bool(yes)
	return nil
}

func (r *Runner) replyOK() error {
	r.out = r.out.Status("OK")
	return nil
}

func (r *Runner) replyText(text []byte, found bool) error {
	r.out = r.out.bulkOrNull(text, found)
	return nil
}
