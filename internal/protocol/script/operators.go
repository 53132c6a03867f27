package script

import (
	"cmp"
	"math"
	"reflect"

	lua "github.com/yuin/gopher-lua"
)

// The globals that rewritten scripts call. No variable can have such a name.
const (
	opConcat    = "(..)"
	opLength    = "(#)"
	opNumber    = "(number)"
	opWeigh     = "(weigh)"
	opSpread    = "(...)"
	opMade      = "(made)"
	opField     = "(field)"
	opAssign    = "(=)"
	opSetGlobal = "(global)"
	// These stand for calls of redis.call and redis.pcall, so that most scripts need no table of that library.
	opCall, opProtectedCall = "(call)", "(pcall)"
)

func opArithmetic(sign string) string { return "(" + sign + ")" }

var operators = map[string]function{
	opArithmetic("+"): arithmetic("__add", func(a, b float64) float64 { return a + b }),
	opArithmetic("-"): arithmetic("__sub", func(a, b float64) float64 { return a - b }),
	opArithmetic("*"): arithmetic("__mul", func(a, b float64) float64 { return a * b }),
	opArithmetic("/"): arithmetic("__div", func(a, b float64) float64 { return a / b }),
	opArithmetic("%"): arithmetic("__mod", func(a, b float64) float64 { return a - float64(math.Floor(a/b)*b) }),
	opArithmetic("^"): arithmetic("__pow", math.Pow),

	opCall:          func(m *machine) int { return m.command(true) },
	opProtectedCall: func(m *machine) int { return m.command(false) },

	opConcat:    (*machine).concat,
	opAssign:    (*machine).assign,
	opSetGlobal: func(m *machine) int { return m.fail(readOnly) },
	opLength: func(m *machine) int {
		switch v := m.Get(1).(type) {
		case lua.LString:
			return m.give(lua.LNumber(len(v)))
		case *lua.LTable:
			return m.give(lua.LNumber(m.length(v)))
		}
		return m.fail("attempt to get length of a %s value", m.Get(1).Type())
	},
	opNumber: func(m *machine) int {
		if m.Get(1).Type() != lua.LTString {
			return m.GetTop()
		}
		n, ok := m.toNumber(m.Get(1))
		if !ok {
			return m.fail("attempt to perform arithmetic on a string value")
		}
		return m.give(lua.LNumber(n))
	},
	opWeigh:  paying(func(m *machine) int { return weight(m.Get(1)) }),
	opField:  paying(func(m *machine) int { return fieldWork + weight(m.Get(1)) + holeWork*arrayIndex(m.Get(1)) }),
	opSpread: paying(func(m *machine) int { return valueWork * m.GetTop() }),
	opMade: paying(func(m *machine) int {
		if f, ok := m.Get(1).(*lua.LFunction); ok {
			return fieldWork * (1 + len(f.Upvalues))
		}
		return tableWork
	}),
}

const readOnly = "Attempt to modify a readonly table"

// paying makes an operator that gives back its arguments.
func paying(work func(*machine) int) function {
	return func(m *machine) int {
		m.spend(work(m))
		return m.GetTop()
	}
}

// weight is the work to compare or hash a value.
func weight(v lua.LValue) int {
	text, _ := v.(lua.LString)
	return len(text)
}

// arrayIndex returns where in its array a table keeps a key, or zero if it is kept outside.
func arrayIndex(key lua.LValue) int {
	if n, _ := key.(lua.LNumber); n >= 1 && n < lua.LNumber(lua.MaxArrayIndex) && n == lua.LNumber(int(n)) {
		return int(n)
	}
	return 0
}

func (m *machine) concat() int {
	a, okA := m.toText(m.Get(1))
	b, okB := m.toText(m.Get(2))
	if !okA || !okB {
		return m.metamethod("__concat", "concatenate", okA)
	}
	m.spend(valueWork + len(a) + len(b))
	return m.give(lua.LString(a + b))
}

// arithmetic stands in for an instruction of the machine, which would drop the sign of a negative zero.
func arithmetic(metamethod string, f func(a, b float64) float64) function {
	return func(m *machine) int {
		a, okA := m.toNumber(m.Get(1))
		b, okB := m.toNumber(m.Get(2))
		if !okA || !okB {
			return m.metamethod(metamethod, "perform arithmetic on", okA)
		}
		return m.give(lua.LNumber(f(a, b)))
	}
}

// metamethod leaves an operator to one of its two operands.
func (m *machine) metamethod(name, verb string, firstIsGood bool) int {
	a, b := m.Get(1), m.Get(2)
	for _, operand := range []lua.LValue{a, b} {
		if f := m.GetMetaField(operand, name); f != lua.LNil {
			return m.give(m.call(f, a, b))
		}
	}
	if firstIsGood {
		a = b
	}
	return m.fail("attempt to %s a %s value", verb, a.Type())
}

// assign is t[key] = value, which follows __newindex. The machine's own instruction would neither check nor pay.
func (m *machine) assign() int {
	target, key, value := m.Get(1), m.Get(2), m.Get(3)
	for range lua.MaxTableGetLoop {
		t, isTable := target.(*lua.LTable)
		handler := m.GetMetaField(target, "__newindex")
		switch {
		case isTable && (handler == lua.LNil || t.RawGet(key) != lua.LNil):
			m.set(t, key, value)
			return 0
		case handler == lua.LNil:
			return m.fail("attempt to index a %s value", target.Type())
		}
		if m.spend(valueWork + weight(key)); handler.Type() == lua.LTFunction {
			m.call(handler, target, key, value)
			return 0
		}
		target = handler
	}
	return m.fail("loop in settable")
}

// wear is what makes a table slow to measure or to walk: the machine never closes the gaps in one.
type wear struct {
	// holes is at least how many there are.
	holes int
	// walked is the last key that next gave.
	walked lua.LValue
	// shrunk says that its array has become shorter.
	shrunk bool
}

// set is rawset. It checks and pays for the write.
func (m *machine) set(t *lua.LTable, key, value lua.LValue) {
	m.spend(valueWork + weight(key))
	switch index := arrayIndex(key); {
	case m.frozen[t]:
		m.fail(readOnly)
	case t.RawGet(key) != lua.LNil:
		m.wearOut(t, 1) // it may be a deletion
	case index == 0:
		m.spend(fieldWork)
	case index == 1 || t.RawGetInt(index-1) != lua.LNil:
	default:
		gap := max(index-m.length(t), 0)
		m.spend(gap * holeWork)
		m.wearOut(t, gap)
	}
	m.RawSet(t, key, value)
}

func (m *machine) wearOut(t *lua.LTable, holes int) *wear {
	w := m.worn[t]
	if w == nil {
		if w = new(wear); m.worn == nil {
			m.worn = map[*lua.LTable]*wear{}
		}
		m.worn[t] = w
	}
	w.holes += holes
	return w
}

func (m *machine) length(t *lua.LTable) int {
	n := t.Len()
	m.spend(gapWork * (places(t) - n))
	return n
}

var arrayField, _ = reflect.TypeFor[lua.LTable]().FieldByName("array")

// places returns the size of a table's array. A constructor may leave any number of them empty, and the machine does not tell.
func places(t *lua.LTable) int { return reflect.ValueOf(t).Elem().Field(arrayField.Index[0]).Len() }

// next returns the entry after a key. Each walk pays once for the table's holes.
func (m *machine) next(t *lua.LTable, key lua.LValue) (next, value lua.LValue) {
	w, after := m.worn[t], key
	// From a place past the array's end, the machine would skip the first of the other fields.
	if i := arrayIndex(key); w != nil && w.shrunk && i > 0 && t.RawGetInt(i) == lua.LNil {
		if after = lua.LNumber(min(i, m.length(t))); after == lua.LNumber(0) {
			after = lua.LNil
		}
	}
	next, value = t.Next(after)
	m.spend(valueWork + weight(key) + weight(next))
	if from := arrayIndex(after); from > 0 || after == lua.LNil {
		m.spend(gapWork * max(cmp.Or(arrayIndex(next), places(t))-from-1, 0))
	}
	if w != nil {
		if key == lua.LNil || key != w.walked {
			m.spend(w.holes * holeWork)
		}
		w.walked = next
	}
	return next, value
}

// entries walks a table, in the order of its array and then of first writing.
func (m *machine) entries(t *lua.LTable) func(yield func(key, value lua.LValue) bool) {
	return func(yield func(key, value lua.LValue) bool) {
		for key, value := m.next(t, lua.LNil); key != lua.LNil && yield(key, value); {
			key, value = m.next(t, key)
		}
	}
}

// survey returns how many entries a table has, and its highest key if all are positive integers, or else -1.
func (m *machine) survey(t *lua.LTable) (count, highest int) {
	for key := range m.entries(t) {
		count++
		if index := arrayIndex(key); index == 0 || highest < 0 {
			highest = -1
		} else {
			highest = max(highest, index)
		}
	}
	return count, highest
}
