package script

import (
	"errors"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

var baseLibrary = map[string]function{
	"assert":       (*machine).assert,
	"error":        (*machine).raise,
	"pcall":        func(m *machine) int { return m.protect(nil) },
	"xpcall":       (*machine).xpcall,
	"select":       (*machine).selectArgs,
	"unpack":       (*machine).unpack,
	"tonumber":     (*machine).tonumber,
	"tostring":     (*machine).tostring,
	"type":         func(m *machine) int { return m.give(lua.LString(m.CheckAny(1).Type().String())) },
	"next":         (*machine).nextEntry,
	"pairs":        func(m *machine) int { return m.iterate((*machine).nextEntry, m.CheckTable(1), lua.LNil) },
	"ipairs":       func(m *machine) int { return m.iterate((*machine).nextElement, m.CheckTable(1), lua.LNumber(0)) },
	"getmetatable": (*machine).getMetatable,
	"setmetatable": (*machine).setMetatable,
	"rawequal":     func(m *machine) int { return m.give(lua.LBool(m.CheckAny(1) == m.weighedArg(2))) },
	"rawget":       func(m *machine) int { return m.give(m.CheckTable(1).RawGet(m.weighedArg(2))) },
	"rawset": func(m *machine) int {
		m.set(m.CheckTable(1), m.CheckAny(2), m.CheckAny(3))
		return m.give(m.Get(1))
	},
}

func (m *machine) weighedArg(n int) lua.LValue {
	m.spend(weight(m.CheckAny(n)))
	return m.Get(n)
}

func (m *machine) assert() int {
	if !m.ToBool(1) {
		m.fail("%s", m.textOr(2, "assertion failed!"))
	}
	return m.GetTop()
}

func (m *machine) raise() int {
	m.Error(m.Get(1), min(max(m.intOr(2, 1), 0), maxDepth))
	return 0
}

func (m *machine) xpcall() int {
	handler := m.CheckFunction(2)
	m.SetTop(1)
	return m.protect(handler)
}

// protect calls the function on the stack, and catches the script's own errors.
func (m *machine) protect(handler *lua.LFunction) int {
	m.CheckAny(1)
	m.spend(fieldWork)
	err := m.PCall(m.GetTop()-1, lua.MultRet, nil)
	if err == nil {
		m.spend(m.GetTop() * stepWork)
		m.Insert(lua.LTrue, 1)
		return m.GetTop()
	}
	if m.fatal != nil {
		m.abort(m.fatal)
	}
	if raised, ok := errors.AsType[*lua.ApiError](err); !ok || raised.StackTrace != untraced {
		m.spend(traceWork)
	}
	cause := thrown(err)
	m.spend(errorWork + 2*weight(cause))
	if handler != nil {
		cause = m.call(handler, cause)
	} else if text, ok := field(cause, "err"); ok { // as Redis's pcall does
		cause = lua.LString(text)
	}
	return m.give(lua.LFalse, cause)
}

func thrown(err error) lua.LValue {
	if raised, ok := errors.AsType[*lua.ApiError](err); ok {
		return raised.Object
	}
	return lua.LString(err.Error())
}

func (m *machine) selectArgs() int {
	args := m.GetTop() - 1
	if m.Get(1) == lua.LString("#") {
		return m.give(lua.LNumber(args))
	}
	first := m.integer(1)
	if first < 0 {
		first += args + 1
	}
	if first < 1 {
		m.ArgError(1, "index out of range")
	}
	return max(args-first+1, 0)
}

func (m *machine) unpack() int {
	t := m.CheckTable(1)
	first, last := m.intOr(2, 1), m.intOr(3, m.length(t))
	return m.giveRange(first, last, func(i int) lua.LValue { return t.RawGet(lua.LNumber(i)) })
}

func (m *machine) giveRange(first, last int, result func(i int) lua.LValue) int {
	count := max(last-first+1, 0)
	if count > maxResults {
		m.fail("too many results to unpack")
	}
	m.spend(count * valueWork)
	for i := range count {
		m.Push(result(first + i))
	}
	return count
}

func (m *machine) tonumber() int {
	if base := m.intOr(2, 10); base != 10 {
		m.spend(numberWork + 4*len(m.str(1)))
		if n, err := strconv.ParseUint(strings.Trim(m.str(1), spaces), max(base, 1), 64); err == nil {
			return m.give(lua.LNumber(n))
		}
	} else if n, ok := m.toNumber(m.CheckAny(1)); ok {
		return m.give(lua.LNumber(n))
	}
	return m.give(lua.LNil)
}

func (m *machine) tostring() int {
	v := m.CheckAny(1)
	if f := m.GetMetaField(v, "__tostring"); f != lua.LNil {
		return m.give(m.call(f, v))
	}
	return m.give(lua.LString(m.describe(v)))
}

// describe leaves out addresses, which would differ from run to run.
func (m *machine) describe(v lua.LValue) string {
	if text, ok := m.toText(v); ok {
		return text
	}
	if v.Type() == lua.LTNil || v.Type() == lua.LTBool {
		return v.String()
	}
	return v.Type().String() + ": 0x0"
}

func (m *machine) iterate(step function, state, start lua.LValue) int {
	m.spend(fieldWork)
	return m.give(m.wrap(step), state, start)
}

func (m *machine) nextEntry() int {
	key, value := m.next(m.CheckTable(1), m.Get(2))
	if key == lua.LNil {
		return m.give(key)
	}
	return m.give(key, value)
}

func (m *machine) nextElement() int {
	i := m.integer(2) + 1
	if value := m.CheckTable(1).RawGetInt(i); value != lua.LNil {
		return m.give(lua.LNumber(i), value)
	}
	return 0
}

func (m *machine) getMetatable() int {
	if m.CheckAny(1).Type() == lua.LTString {
		m.global("string")
	}
	return m.give(m.GetMetatable(m.Get(1)))
}

func (m *machine) setMetatable() int {
	t := m.CheckTable(1)
	m.CheckTypes(2, lua.LTNil, lua.LTTable)
	switch metatable, ok := m.Get(2).(*lua.LTable); {
	case m.frozen[t]:
		m.fail(readOnly)
	case m.GetMetaField(t, "__metatable") != lua.LNil:
		m.fail("cannot change a protected metatable")
	case ok && m.metatables == nil:
		m.metatables = map[*lua.LTable]bool{metatable: true}
	case ok:
		m.metatables[metatable] = true
	}
	t.Metatable = m.Get(2)
	return m.give(t)
}
