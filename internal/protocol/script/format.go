package script

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// directive matches what follows "%": flags, width, precision and verb.
var directive = regexp.MustCompile(`^([-+ #0]{0,5})([0-9]{0,2})(\.[0-9]{0,2})?([cdiouxXeEfgGqs])`)

var quoter = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

// format is string.format, which follows C's printf.
func (m *machine) format() int {
	const longestDirective = 11
	var out []byte
	for rest, arg := m.str(1), 1; ; {
		before, after, found := strings.Cut(rest, "%")
		if out = m.extend(out, before); !found {
			return m.give(m.newString(out))
		}
		if strings.HasPrefix(after, "%") {
			out, rest = append(out, '%'), after[1:]
			continue
		}
		m.spend(4 * numberWork)
		parts := directive.FindStringSubmatch(after[:min(len(after), longestDirective)])
		if parts == nil {
			m.fail("invalid option '%%%.1s' to 'format'", after)
		}
		arg++
		out, rest = m.extend(out, m.formatArg(arg, parts[1], parts[2], parts[3], parts[4])), after[len(parts[0]):]
	}
}

func (m *machine) formatArg(arg int, flags, width, precision, verb string) string {
	var text string
	switch verb {
	case "d", "i":
		return fmt.Sprintf("%"+flags+width+precision+"d", truncate(m.number(arg)))
	case "o", "u", "x", "X":
		return fmt.Sprintf("%"+flags+width+precision+strings.Replace(verb, "u", "d", 1), uint64(truncate(m.number(arg))))
	case "q":
		m.spend(4 * len(m.str(arg)))
		return `"` + quoter.Replace(m.str(arg)) + `"`
	case "c":
		text = string([]byte{byte(m.integer(arg))})
	case "s":
		if text = m.str(arg); precision != "" {
			most, _ := strconv.Atoi(precision[1:])
			text = text[:min(most, len(text))]
		}
	default:
		n := m.number(arg)
		if m.spend(extremeWork(n)); isFinite(n) {
			return fmt.Sprintf("%"+flags+width+cmp.Or(precision, ".6")+verb, n)
		}
		text, _ = m.toText(lua.LNumber(n))
	}
	// Go would count runes, and C counts bytes.
	least, _ := strconv.Atoi(width)
	padding := strings.Repeat(" ", max(least-len(text), 0))
	if strings.Contains(flags, "-") {
		return text + padding
	}
	return padding + text
}
