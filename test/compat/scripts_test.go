package compat

import (
	"iter"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/script"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// withoutLuasWords leaves only the prefix of an error that the interpreter has worded.
func withoutLuasWords(reply resp.Value) string {
	text := resptest.Text(reply)
	if reply.Kind == resp.Error && strings.Contains(text, " script") {
		text, _, _ = strings.Cut(text, " ")
	}
	return text
}

func TestScriptsMatchValkeys(t *testing.T) {
	compareScripts(t, strings.Lines(string(testutil.Must(os.ReadFile("testdata/scripts.lua")))))
}

// grammar makes programs, in which each capital letter is replaced by one of its forms. The first three
// forms of each lead to no deeper nesting. S is a statement, E any value, N a number and V a variable.
var grammar = map[rune][]string{
	'V': {"a", "b", "c"},
	'N': {"2", "#log", "ARGV[1]", "(N + N)", "(N - N)", "N * N", "N / 4", "- N", "N % 3", "(E and N or N)", `select("#", E, E)`},
	'E': {"V", "nil", "false", "V", "true", "N", `"s"`, "(E and E)", "(E or E)", "E and E or E", "(not E)", "(E == E)", "(E ~= E)",
		"(N + 0 < N + 0)", "id(E)", "id(E, E)", "id()", "(id(E, E))", "t.x", "t[1]", "t:get(E)", "(tostring((E)) .. N)",
		"({E, E})[2]", "({E, k = E})[2]", "({k = E, E}).k", "(function(...) return E, ... end)(E, E)"},
	'S': {"V = E", "note(a, b, c)", "local V = E", "V = E", "a, b = E, E", "c, t.x, a = E, E", "t[1], b = E", "V = E, E", "t.x = E",
		"local a, c = E", "local V", "note(E, E)", "if E then S; S else S end", "if E then S elseif E then S end", "do S; S end",
		"for i = 1, 2 do S; if E then S; break end S end", "for _, V in next, {1, 2} do S; S end", "for V in next, {1} do S end",
		"repeat S; S until E or true", "while E do S; break end", "later[#later + 1] = function() S; return a, b, c end",
		"local function f(V) S; S; return E end note(f(E))", "pcall(function(a, b) S; assert(E, 1); S end, E, E)"},
}

func (g *generator) program(form string, depth int) string {
	var text strings.Builder
	for i, letter := range form {
		switch forms := grammar[letter]; {
		case forms == nil || strings.HasSuffix(form[:i], "ARG"):
			text.WriteRune(letter)
		case depth <= 0:
			text.WriteString(g.program(g.pick(forms[:3]), 0))
		default:
			text.WriteString(g.program(g.pick(forms), depth-1))
		}
	}
	return text.String()
}

func TestRandomScriptsMatchValkeys(t *testing.T) {
	const frame = `local log, later, t = {}, {}, {get = function(_, v) return v end} local function id(...) return ... end
		local function note(...) for i = 1, select("#", ...) do log[#log + 1] = tostring((select(i, ...))) end end local a, b, c = 1, "b"
		S; S; S; S
		note(a, b, c, t.x, t[1]) for i = 1, #later do note(later[i]()) end return table.concat(log, " ")`
	compareScripts(t, func(yield func(string) bool) {
		g := newGenerator(1)
		for i := 0; i < 3000 && !t.Failed(); i++ {
			yield(g.program(frame, 2+i%4))
		}
	})
}

func compareScripts(t *testing.T, sources iter.Seq[string]) {
	valkey, runner := startValkey(t), keycmd.Runner{Scripts: new(script.Interpreter)}
	var state keycmd.State
	for source := range sources {
		command := testutil.Must(keycmd.EncodeScript(nil, []byte(source), [][]byte{[]byte("10"), []byte("0.25"), []byte("a b")}, false))
		var reply keycmd.Reply
		reply, state, _ = runner.Run(nil, keycmd.Call{Key: []byte("k"), Command: command, Now: stamp.Of(time.Now())}, state)
		ours, theirs := readReply(reply, resp.V2), valkey.Do("EVAL", source, "1", "k", "10", "0.25", "a b")
		if withoutLuasWords(ours) != withoutLuasWords(theirs) {
			t.Errorf("%s gave %q\n want %q", source, resptest.Text(ours), resptest.Text(theirs))
		}
	}
}
