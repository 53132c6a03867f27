package script

import (
	"maps"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// globals makes each global but _G. A machine makes one when its script first names it, since few name many.
var globals = map[string]func(m *machine) lua.LValue{}

func init() {
	for _, library := range []map[string]function{baseLibrary, operators} {
		for name, f := range library {
			globals[name] = func(m *machine) lua.LValue { return m.wrap(f) }
		}
	}
	for name, library := range map[string]map[string]function{"table": tableLibrary, "bit": bitLibrary, "cmsgpack": msgpackLibrary, "struct": structLibrary} {
		globals[name] = func(m *machine) lua.LValue { return m.define(m.NewTable(), library) }
	}
	globals["string"] = func(m *machine) lua.LValue { return m.openStrings() }
	globals["math"] = func(m *machine) lua.LValue { return m.openMath() }
	globals["cjson"] = func(m *machine) lua.LValue { return m.openJSON() }
	globals["redis"] = func(m *machine) lua.LValue { return m.openRedis() }
	globals["server"] = func(m *machine) lua.LValue { return m.global("redis") }
	globals["KEYS"] = func(m *machine) lua.LValue { return m.list(m.script.Keys) }
	globals["ARGV"] = func(m *machine) lua.LValue { return m.list(m.script.Args) }
	globals["_VERSION"] = func(*machine) lua.LValue { return lua.LString(lua.LuaVersion) }
}

func (m *machine) openGlobals() {
	m.frozen[m.G.Global] = true
	m.G.Global.Metatable = m.metatableWith(m.wrap(func(m *machine) int { return m.give(m.global(m.describe(m.Get(2)))) }))
	// Once the library is open, it takes this function's place.
	m.SetMetatable(lua.LString(""), m.metatableWith(m.wrap(func(m *machine) int {
		return m.give(m.GetTable(m.global("string"), m.Get(2)))
	})))
}

// metatableWith returns a frozen metatable that has only __index.
func (m *machine) metatableWith(index lua.LValue) *lua.LTable {
	t := m.CreateTable(0, 1)
	t.RawSetString("__index", index)
	m.frozen[t] = true
	return t
}

// global returns one, and makes it if need be.
func (m *machine) global(name string) lua.LValue {
	v := m.G.Global.RawGetString(name)
	switch open := globals[name]; {
	case v != lua.LNil:
		return v
	case open != nil:
		v = open(m)
	case name == "_G":
		for _, other := range slices.Sorted(maps.Keys(globals)) {
			m.global(other)
		}
		v = m.G.Global
	default:
		m.fail("Script attempted to access nonexistent global variable '%.64s'", name)
	}
	m.G.Global.RawSetString(name, v)
	return v
}
