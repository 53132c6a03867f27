package script

import (
	"fmt"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// The redis library, and the conversions between replies and Lua's values.

func (m *machine) openRedis() *lua.LTable {
	library := m.define(m.CreateTable(0, 12), map[string]function{
		"call":         operators[opCall],
		"pcall":        operators[opProtectedCall],
		"error_reply":  func(m *machine) int { return m.give(m.tagged("err", withPrefix(string(m.extend(nil, m.str(1)))))) },
		"status_reply": func(m *machine) int { return m.give(m.tagged("ok", m.str(1))) },
		"sha1hex": func(m *machine) int {
			m.spend(numberWork + len(m.str(1)))
			return m.give(m.newString(Digest(m.extend(nil, m.str(1)))))
		},
		"setresp": func(m *machine) int {
			if m.integer(1) != 2 {
				m.fail("a script's commands reply in RESP2 only")
			}
			return 0
		},
		"replicate_commands": func(m *machine) int { return m.give(lua.LTrue) },
		"log":                func(*machine) int { return 0 },
	})
	for level, name := range []string{"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"} {
		library.RawSetString(name, lua.LNumber(level))
	}
	return library
}

// withPrefix gives an error of one word the prefix ERR.
func withPrefix(text string) string {
	if text = strings.TrimPrefix(text, "-"); !strings.Contains(text, " ") {
		return "ERR " + text
	}
	return text
}

// tagged returns the table that stands for a status or an error.
func (m *machine) tagged(tag, text string) *lua.LTable {
	m.spend(tableWork)
	t := m.CreateTable(0, 1)
	t.RawSetString(tag, lua.LString(text))
	return t
}

// field reverses tagged.
func field(v lua.LValue, tag string) (string, bool) {
	t, ok := v.(*lua.LTable)
	if !ok {
		return "", false
	}
	text, ok := t.RawGetString(tag).(lua.LString)
	return string(text), ok
}

// command runs the one in the arguments. Its error is either raised or returned.
func (m *machine) command(raises bool) int {
	reply := resp.Value{Kind: resp.Error}
	if problem := m.gatherWords(); problem != "" {
		reply.Text = []byte(problem)
	} else {
		var err error
		if m.reply, err = m.script.Call(m.reply[:0], m.words); err != nil {
			m.abort(err)
		}
		m.spend(m.reply.Count() * valueWork)
		reply = m.reply.Value()
	}
	result := m.fromReply(reply)
	if raises && reply.Kind == resp.Error {
		m.Error(result, 0)
	}
	return m.give(result)
}

func (m *machine) gatherWords() (problem string) {
	clear(m.words)
	m.words = m.words[:0]
	for i := range m.GetTop() {
		// Each word is fresh, since it may become the key's value.
		switch v := m.Get(i + 1).(type) {
		case lua.LString:
			m.words = append(m.words, m.extend([]byte{}, string(v)))
		case lua.LNumber:
			m.spend(numberWork)
			m.words = append(m.words, keycmd.AppendDouble(nil, float64(v)))
		default:
			return "ERR Command arguments must be strings or integers"
		}
	}
	if len(m.words) == 0 {
		return "ERR Please specify at least one argument for this call"
	}
	return ""
}

func (m *machine) fromReply(v resp.Value) lua.LValue {
	switch v.Kind {
	case resp.Int:
		return lua.LNumber(v.Int)
	case resp.Bulk:
		return m.newString(v.Text)
	case resp.Simple:
		return m.tagged("ok", string(v.Text))
	case resp.Error:
		return m.tagged("err", string(v.Text))
	case resp.Array:
		t := m.newTable(len(v.Elems))
		for i, element := range v.Elems {
			t.RawSetInt(i+1, m.fromReply(element))
		}
		return t
	default:
		return lua.LFalse
	}
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

// appendReply appends what a script has returned.
func (m *machine) appendReply(dst keycmd.Reply, value lua.LValue, depth int) keycmd.Reply {
	if m.spend(valueWork + weight(value)); depth > maxReplyNesting {
		m.abort(fmt.Errorf("ERR the script's reply is nested over %d deep; nothing was changed", maxReplyNesting))
	}
	if text, ok := field(value, "err"); ok {
		m.spend(len(text))
		return dst.Error(text)
	}
	if text, ok := field(value, "ok"); ok {
		m.spend(2 * len(text))
		return dst.Status(oneLine.Replace(text))
	}
	switch v := value.(type) {
	case lua.LString:
		return dst.Bulk([]byte(v))
	case lua.LNumber:
		return dst.Int(truncate(float64(v)))
	case *lua.LTable:
		n := 0
		for v.RawGetInt(n+1) != lua.LNil {
			n++
		}
		m.spend(n * stepWork)
		dst = dst.Array(n)
		for i := range n {
			dst = m.appendReply(dst, v.RawGetInt(i+1), depth+1)
		}
		return dst
	}
	if value == lua.LTrue {
		return dst.Int(1)
	}
	return dst.Null()
}

// descend pays for a value that is encoded or decoded, so deep among tables.
func (m *machine) descend(depth int) {
	if m.spend(valueWork); depth > maxNesting {
		m.fail("tables are nested over %d deep", maxNesting)
	}
}

// failure returns the reply of a script that raised an error.
func failure(err error, source []byte) string {
	cause := thrown(err)
	text, ok := field(cause, "err")
	switch {
	case ok:
	case lua.LVCanConvToString(cause):
		text = "ERR " + cause.String()
	default:
		text = "ERR unknown error"
	}
	return fmt.Sprintf("%.1024s script: %s", text, Digest(source))
}
