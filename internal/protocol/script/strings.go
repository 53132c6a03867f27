package script

import (
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func (m *machine) openStrings() *lua.LTable {
	library := m.define(m.NewTable(), map[string]function{
		"len":     func(m *machine) int { return m.give(lua.LNumber(len(m.str(1)))) },
		"sub":     (*machine).substring,
		"byte":    (*machine).bytesOf,
		"char":    (*machine).fromBytes,
		"rep":     (*machine).repeat,
		"reverse": transform(slices.Reverse[[]byte]),
		"lower":   transform(shiftLetters('A', 'a')),
		"upper":   transform(shiftLetters('a', 'A')),
		"format":  (*machine).format,
		"find":    func(m *machine) int { return m.search(true) },
		"match":   func(m *machine) int { return m.search(false) },
		"gmatch":  (*machine).gmatch,
		"gsub":    (*machine).gsub,
	})
	m.SetMetatable(lua.LString(""), m.metatableWith(library))
	return library
}

// str returns the nth argument.
func (m *machine) str(n int) string {
	text, ok := m.toText(m.Get(n))
	if !ok {
		m.TypeError(n, lua.LTString)
	}
	return text
}

func (m *machine) textOr(n int, otherwise string) string {
	if m.Get(n) == lua.LNil {
		return otherwise
	}
	return m.str(n)
}

// extend pays for an append.
func (m *machine) extend(dst []byte, text string) []byte {
	m.spend(stepWork + len(text))
	return append(dst, text...)
}

// position turns one that may count from the end into one from 1.
func position(i int, text string) int {
	if i < 0 {
		return i + len(text) + 1
	}
	return i
}

func (m *machine) substring() int {
	text := m.str(1)
	first, last := max(position(m.integer(2), text), 1), min(position(m.intOr(3, -1), text), len(text))
	if first > last {
		return m.give(lua.LString(""))
	}
	return m.give(lua.LString(text[first-1 : last]))
}

func (m *machine) bytesOf() int {
	text, first := m.str(1), m.intOr(2, 1)
	last := min(position(m.intOr(3, first), text), len(text))
	return m.giveRange(max(position(first, text), 1), last, func(i int) lua.LValue { return lua.LNumber(text[i-1]) })
}

func (m *machine) fromBytes() int {
	text := make([]byte, m.GetTop())
	for i := range text {
		code := m.integer(i + 1)
		if text[i] = byte(code); int(text[i]) != code {
			m.ArgError(i+1, "invalid value")
		}
	}
	return m.give(m.newString(text))
}

func (m *machine) repeat() int {
	text, times := m.str(1), max(m.integer(2), 0)
	m.spend(valueWork + len(text)*times)
	return m.give(lua.LString(strings.Repeat(text, times)))
}

func transform(change func([]byte)) function {
	return func(m *machine) int {
		text := m.extend(nil, m.str(1))
		change(text)
		return m.give(m.newString(text))
	}
}

// shiftLetters changes the case of ASCII alone.
func shiftLetters(from, to byte) func([]byte) {
	return func(text []byte) {
		for i, b := range text {
			if b-from < 26 {
				text[i] = b - from + to
			}
		}
	}
}

// search is find, which gives the match's place, or else match.
func (m *machine) search(place bool) int {
	text, source := m.str(1), m.str(2)
	start := min(max(position(m.intOr(3, 1), text), 1), len(text)+1) - 1
	s := m.newSearch(text, source, place && (m.ToBool(4) || !strings.ContainsAny(source, "^$*+?.([%-")))
	switch {
	case !s.find(start):
		return m.give(lua.LNil)
	case place:
		return m.give(lua.LNumber(s.from+1), lua.LNumber(s.to)) + m.give(s.results()[:len(s.captures)]...)
	}
	return m.give(s.results()...)
}

func (m *machine) gmatch() int {
	source, start := m.str(2), 0
	if strings.HasPrefix(source, "^") { // which anchors nothing here
		source = "%" + source
	}
	s := m.newSearch(m.str(1), source, false)
	return m.iterate(func(m *machine) int {
		if !s.find(start) {
			return 0
		}
		start = max(s.to, s.from+1)
		return m.give(s.results()...)
	}, lua.LNil, lua.LNil)
}

func (m *machine) gsub() int {
	m.CheckTypes(3, lua.LTString, lua.LTNumber, lua.LTTable, lua.LTFunction)
	text, with := m.str(1), m.Get(3)
	s, most := m.newSearch(text, m.str(2), false), m.intOr(4, len(text)+1)
	if s.anchored {
		most = min(most, 1)
	}
	var out []byte
	copied, count := 0, 0
	for start := 0; count < most && s.find(start); count++ {
		out = s.appendReplacement(m.extend(out, text[copied:s.from]), with)
		copied, start = s.to, max(s.to, s.from+1)
	}
	return m.give(m.newString(m.extend(out, text[copied:])), lua.LNumber(count))
}

func (s *search) appendReplacement(dst []byte, with lua.LValue) []byte {
	m, whole, captures := s.m, s.text[s.from:s.to], s.results()
	if template, ok := m.toText(with); ok {
		return s.appendTemplate(dst, template, captures)
	}
	var result lua.LValue
	if with.Type() == lua.LTTable {
		m.spend(weight(captures[0]) + 2*stepWork*len(m.metatables))
		result = m.GetTable(with, captures[0])
	} else {
		result = m.call(with, captures...)
	}
	if lua.LVIsFalse(result) {
		return m.extend(dst, whole)
	}
	text, ok := m.toText(result)
	if !ok {
		m.fail("invalid replacement value (a %s)", result.Type())
	}
	return m.extend(dst, text)
}

func (s *search) appendTemplate(dst []byte, template string, captures []lua.LValue) []byte {
	for {
		before, after, _ := strings.Cut(template, "%")
		if dst = s.m.extend(dst, before); after == "" {
			return dst
		}
		text := after[:1]
		switch n := int(after[0] - '0'); {
		case n == 0:
			text = s.text[s.from:s.to]
		case n > 9:
		case n > len(captures):
			s.m.fail("invalid capture index")
		default:
			text, _ = s.m.toText(captures[n-1])
		}
		dst, template = s.m.extend(dst, text), after[1:]
	}
}
