package script

import (
	"encoding/json"
	"fmt"
	"strings"
	"unicode/utf8"

	lua "github.com/yuin/gopher-lua"
)

func (m *machine) openJSON() *lua.LTable {
	library := m.define(m.NewTable(), map[string]function{
		"encode": func(m *machine) int { return m.give(m.newString(m.appendJSON(nil, m.CheckAny(1), 0))) },
		"decode": (*machine).decodeJSON,
	})
	m.null = m.NewUserData()
	library.RawSetString("null", m.null)
	return library
}

// jsonEscaper escapes what cjson does. Other bytes pass, even if they are not UTF-8.
var jsonEscaper = func() *strings.Replacer {
	pairs := []string{`"`, `\"`, `\`, `\\`, "/", `\/`, "\b", `\b`, "\t", `\t`, "\n", `\n`, "\f", `\f`, "\r", `\r`, "\x7f", `\u007f`}
	for control := range ' ' {
		pairs = append(pairs, string(control), fmt.Sprintf(`\u%04x`, control))
	}
	return strings.NewReplacer(pairs...)
}()

func (m *machine) appendJSONString(dst []byte, text string) []byte {
	m.spend(6 * len(text))
	return append(m.extend(append(dst, '"'), jsonEscaper.Replace(text)), '"')
}

func (m *machine) appendJSON(dst []byte, value lua.LValue, depth int) []byte {
	m.descend(depth)
	switch v := value.(type) {
	case lua.LString:
		return m.appendJSONString(dst, string(v))
	case *lua.LTable:
		return m.appendJSONTable(dst, v, depth+1)
	case lua.LNumber:
		if !isFinite(float64(v)) {
			m.fail("Cannot serialise number: must not be NaN or Inf")
		}
	case lua.LBool:
	default:
		if value != lua.LNil && value != m.null {
			m.fail("Cannot serialise %s: type not supported", value.Type())
		}
		return append(dst, "null"...)
	}
	return append(dst, m.describe(value)...)
}

func (m *machine) appendJSONTable(dst []byte, t *lua.LTable, depth int) []byte {
	count, highest := m.survey(t)
	switch {
	case count == 0:
		return append(dst, "{}"...)
	case highest > max(10, 2*count):
		m.fail("Cannot serialise table: excessively sparse array")
	case highest > 0:
		dst = append(dst, '[')
		for i := range highest {
			dst = append(m.appendJSON(dst, t.RawGetInt(i+1), depth), ',')
		}
		return append(dst[:len(dst)-1], ']')
	}
	dst = append(dst, '{')
	for key, value := range m.entries(t) {
		name, ok := m.toText(key)
		if !ok {
			m.fail("Cannot serialise %s: table key must be a number or string", key.Type())
		}
		dst = append(m.appendJSON(append(m.appendJSONString(dst, name), ':'), value, depth), ',')
	}
	return append(dst[:len(dst)-1], '}')
}

func (m *machine) decodeJSON() int {
	text := m.str(1)
	m.spend(tableWork + stepWork*len(text))
	if !utf8.ValidString(text) || !json.Valid([]byte(text)) {
		m.fail("Expected JSON in UTF-8")
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	return m.give(m.readJSON(decoder, 0))
}

// readJSON reads a value of valid JSON.
func (m *machine) readJSON(decoder *json.Decoder, depth int) lua.LValue {
	m.descend(depth)
	m.spend(fieldWork)
	token, _ := decoder.Token()
	switch token := token.(type) {
	case string:
		return lua.LString(token)
	case bool:
		return lua.LBool(token)
	case json.Number:
		n, _ := m.toNumber(lua.LString(token))
		return lua.LNumber(n)
	case json.Delim:
		t := m.newTable(0)
		for i := 1; decoder.More(); i++ {
			var key lua.LValue = lua.LNumber(i)
			if token == '{' {
				key = m.readJSON(decoder, depth)
			}
			m.set(t, key, m.readJSON(decoder, depth+1))
		}
		_, _ = decoder.Token() // the closing bracket
		return t
	}
	return m.null
}
