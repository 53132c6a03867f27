package script

import (
	"sort"

	lua "github.com/yuin/gopher-lua"
)

var tableLibrary = map[string]function{
	"getn":   func(m *machine) int { return m.give(lua.LNumber(m.length(m.CheckTable(1)))) },
	"maxn":   (*machine).maxn,
	"insert": (*machine).insert,
	"remove": (*machine).remove,
	"concat": (*machine).join,
	"sort":   (*machine).sort,
}

// changedList returns the first argument, which is about to be changed, and its length.
func (m *machine) changedList() (*lua.LTable, int) {
	t := m.CheckTable(1)
	if m.frozen[t] {
		m.fail(readOnly)
	}
	return t, m.length(t)
}

func (m *machine) maxn() int {
	var highest lua.LNumber
	for key := range m.entries(m.CheckTable(1)) {
		n, _ := key.(lua.LNumber)
		highest = max(highest, n)
	}
	return m.give(highest)
}

func (m *machine) insert() int {
	t, n := m.changedList()
	at := n + 1
	switch m.GetTop() {
	case 2:
	case 3:
		at = m.integer(2)
	default:
		m.fail("wrong number of arguments to 'insert'")
	}
	if at < 1 || at > n {
		m.set(t, lua.LNumber(at), m.Get(-1))
		return 0
	}
	m.spend(valueWork + m.holes(t) + n - at)
	if t.Insert(at, m.Get(-1)); m.Get(-1) == lua.LNil {
		m.wearOut(t, 1)
	}
	return 0
}

func (m *machine) holes(t *lua.LTable) int {
	if w := m.worn[t]; w != nil {
		return w.holes
	}
	return 0
}

func (m *machine) remove() int {
	t, n := m.changedList()
	at := m.intOr(2, n)
	if at < 1 || at > n {
		return 0
	}
	m.spend(n - at)
	m.wearOut(t, 0).shrunk = true
	return m.give(t.Remove(at))
}

func (m *machine) join() int {
	t, separator := m.CheckTable(1), m.textOr(2, "")
	var joined []byte
	for i, last := m.intOr(3, 1), m.intOr(4, m.length(t)); i <= last; i++ {
		v := t.RawGet(lua.LNumber(i))
		text, ok := m.toText(v)
		if !ok {
			m.fail("invalid value (%s) at index %d in table for 'concat'", v.Type(), i)
		}
		if joined = m.extend(joined, text); i < last {
			joined = m.extend(joined, separator)
		}
	}
	return m.give(m.newString(joined))
}

func (m *machine) sort() int {
	t, n := m.changedList()
	less := m.OptFunction(2, nil)
	m.spend(n * valueWork)
	values := make([]lua.LValue, n)
	for i := range values {
		values[i] = t.RawGetInt(i + 1)
	}
	sort.Slice(values, func(i, j int) bool {
		if less != nil {
			return lua.LVAsBool(m.call(less, values[i], values[j]))
		}
		m.spend(2*stepWork + weight(values[i]))
		return m.LessThan(values[i], values[j])
	})
	for i, v := range values {
		t.RawSetInt(i+1, v)
	}
	return 0
}
