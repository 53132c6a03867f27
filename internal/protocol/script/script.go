// Package script runs Redis's Lua 5.1 scripts on the keys of one hash tag, under a limit of work.
//
// The parser, compiler and virtual machine are gopher-lua's. They have no limits of their own, so
// everything that takes time or memory is made to pay for it first, in keycmd's units of about a
// nanosecond. A byte of memory costs about a unit too, so one limit bounds both.
//
//   - Each instruction pays when the machine asks its context whether to stop.
//   - An operator whose cost depends on its operands is rewritten as a call that pays: see rewrite and operators.
//   - The libraries are this package's own, and pay as they go: base, tables, strings, pattern, format, numbers,
//     redis, cjson, cmsgpack and struct. None reaches a file, a process, the network or a clock.
//
// Nothing outlasts a run: each has a new machine, with globals and libraries of its own. Runs share
// only compiled programs, which no Lua value refers to.
package script

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	lua "github.com/yuin/gopher-lua"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// What things cost. A string costs a unit for each byte.
const (
	stepWork  = 15
	callWork  = 50
	valueWork = 50
	// copyWork is for moving a value on the stack.
	copyWork = 4
	// fieldWork is for an entry outside a table's array, and holeWork for a gap within it.
	fieldWork = 300
	holeWork  = 30
	tableWork = 1000
	// numberWork is for printing or parsing one.
	numberWork = 200
	// gapWork is for stepping over an empty place in an array.
	gapWork = 4
	// errorWork is for catching an error, and traceWork for a traceback that the machine has made after all.
	errorWork, traceWork = 50_000, 500_000
	// machineWork is for a new machine.
	machineWork = 15_000
)

const (
	// maxDepth bounds the nesting of calls and of syntax, and maxNesting that of tables which are encoded.
	maxDepth   = 200
	maxNesting = 100
	// maxReplyNesting is what resp.Reader takes, with some to spare.
	maxReplyNesting = 12
	// maxResults is how many values one call may return, as in Lua.
	maxResults = 8000
	// maxRegisters is how many values a function's own variables can take up.
	maxRegisters = 256
)

func init() {
	// The machine fills a table's array up to any index below this. No list that a script can pay for is longer.
	lua.MaxArrayIndex = 1 << 18
}

// Interpreter implements keycmd.Interpreter. It has no state.
type Interpreter struct{}

// machine is the Lua state of one run, and the context that meters it.
type machine struct {
	*lua.LState
	// frozen has the globals and the libraries.
	frozen map[*lua.LTable]bool
	null   *lua.LUserData
	// words and reply are scratch space for commands.
	words [][]byte
	reply keycmd.Reply

	script keycmd.Script
	// fatal is the error that ends it, which it cannot catch.
	fatal error
	worn  map[*lua.LTable]*wear
	// metatables bounds how many tables one instruction may search.
	metatables map[*lua.LTable]bool
	random     *rand.Rand
}

// A function takes its arguments from the machine's stack, and returns how many results it has pushed.
type function = func(m *machine) int

func newMachine(s keycmd.Script) *machine {
	m := &machine{script: s, frozen: map[*lua.LTable]bool{}, LState: lua.NewState(lua.Options{
		SkipOpenLibs: true, CallStackSize: maxDepth, MinimizeStackMemory: true,
		RegistrySize: 128, RegistryGrowStep: 1024, RegistryMaxSize: 4 * maxResults,
	})}
	s.Prepare(machineWork)
	m.SetContext(meter{context.Background(), m})
	m.openGlobals()
	return m
}

// define puts functions in a table, and freezes it.
func (m *machine) define(t *lua.LTable, functions map[string]function) *lua.LTable {
	m.script.Prepare(tableWork + len(functions)*fieldWork)
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		t.RawSetString(name, m.wrap(functions[name]))
	}
	m.frozen[t] = true
	return t
}

func (m *machine) wrap(f function) *lua.LFunction {
	return m.NewFunction(func(*lua.LState) int {
		m.spend(callWork)
		return f(m)
	})
}

// meter is asked before each instruction.
type meter struct {
	context.Context
	*machine
}

// Done charges for the worst that the instruction may do: search a chain of metatables, or copy a long list of results.
func (m meter) Done() <-chan struct{} {
	m.spend(stepWork*(1+2*min(len(m.metatables), lua.MaxTableGetLoop)) + copyWork*max(m.GetTop()-maxRegisters, 0))
	return nil
}

// untraced stands for the traceback of an error, which no script can see.
const untraced = "-"

// raiseUntraced keeps the machine from making one. That takes a step for each call on the stack, tail calls included.
func raiseUntraced(l *lua.LState) {
	panic(&lua.ApiError{Type: lua.ApiErrorRun, Object: l.Get(-1), StackTrace: untraced})
}

func (m *machine) spend(work int) {
	m.Panic = raiseUntraced // each protected call begins by replacing it
	if err := m.script.Spend(work); err != nil {
		m.abort(err)
	}
}

// abort ends the script, and undoes its changes.
func (m *machine) abort(err error) {
	m.fatal = err
	m.RaiseError("aborted")
}

// fail raises an error that the script may catch. It does not return.
func (m *machine) fail(format string, args ...any) int {
	m.RaiseError(format, args...)
	return 0
}

// give pushes a function's results.
func (m *machine) give(results ...lua.LValue) int {
	for _, v := range results {
		m.Push(v)
	}
	return len(results)
}

// Run implements keycmd.Interpreter. As in Redis, a script's own error leaves its earlier writes standing.
func (*Interpreter) Run(dst keycmd.Reply, s keycmd.Script) (keycmd.Reply, error) {
	program, translated, err := compile(s.Source)
	if translated {
		s.Compiled()
	}
	if err != nil {
		return dst, err
	}
	m, reply := newMachine(s), dst
	m.Push(m.NewFunction(func(*lua.LState) int {
		reply = m.appendReply(dst, m.call(m.NewFunctionFromProto(program)), 0)
		return 0
	}))
	if err := m.PCall(0, 0, nil); err != nil {
		reply = dst.Error(failure(err, s.Source))
	}
	return reply, m.fatal
}

// call returns a function's first result.
func (m *machine) call(f lua.LValue, args ...lua.LValue) lua.LValue {
	m.spend(callWork)
	m.Push(f)
	m.Call(m.give(args...), 1)
	result := m.Get(-1)
	m.Pop(1)
	return result
}

func (m *machine) list(texts [][]byte) *lua.LTable {
	t := m.newTable(len(texts))
	for i, text := range texts {
		t.RawSetInt(i+1, m.newString(text))
	}
	return t
}

// newTable pays for a table, and for so many elements.
func (m *machine) newTable(elements int) *lua.LTable {
	m.spend(tableWork + elements*valueWork)
	return m.CreateTable(elements, 0)
}

func (m *machine) newString(text []byte) lua.LValue {
	m.spend(valueWork + len(text))
	return lua.LString(text)
}
