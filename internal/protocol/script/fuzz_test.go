package script

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

var (
	fuzzScripts = flag.Uint64("scripts", 120, "how many random scripts to run")
	fuzzTimed   = flag.Duration("longest", 0, "also fail a random script that always takes longer than this")
)

// mostAllocated is all that one script may allocate, of which most is garbage.
const mostAllocated = 64 << 20

// operands make values that are costly to handle, and cheap to make.
var operands = []string{
	`nil`, `true`, `0`, `1`, `-1`, `2`, `7900`, `1e5`, `250000`, `2^31`, `-2^53`, `1e308`, `1e-320`, `0/0`, `""`, `"x"`, `"#"`,
	`("x"):rep(3e5)`, `("1"):rep(3e5)`, `(" "):rep(3e5)`, `("\0"):rep(1e5)`, `("\n"):rep(1e5)`, `("%"):rep(1e5)`, `("%1"):rep(1e4)`, `("%s"):rep(50)`,
	`"0x" .. ("f"):rep(1e5)`, `"0." .. ("0"):rep(1e5) .. "1"`, `"1e-320"`, `"%.99f"`, `"%q"`, `"%99d"`, `".-"`, `"(.*)"`, `"%b()"`, `"%f[x]"`, `"(x*)%1y"`, `"^"`, `"()"`,
	`"[" .. ("a"):rep(1e4) .. "]"`, `("()"):rep(30)`, `("x"):rep(1e4) .. "y"`, `("("):rep(1e4)`, `("x?"):rep(90)`,
	`("["):rep(9999) .. ("]"):rep(9999)`, `"[" .. ("0,"):rep(3000) .. "0]"`, `'"' .. ("\\u0000"):rep(1e4) .. '"'`, `("\1"):rep(7000)`, `("\145"):rep(99) .. "\0"`,
	`{}`, `{unpack({}, 1, 7000)}`, `{("x"):rep(7000):byte(1, -1)}`, `{[99999] = 1}`, `{err = ("x"):rep(3e5)}`, `{ok = ("\n"):rep(1e5)}`,
	`filled(1, 3000, ("x"):rep(1e5))`, `filled(-2000, 0, 1e-320)`, `emptied(filled(-2000, 0, 1))`, `emptied(filled(1, 9000, 1))`,
	`setmetatable({}, {__index = function(t, k) return t[k] end})`, `hooked(rawequal)`, `hooked(error)`, `hooked(("x"):rep(1e5))`, `_G`, `string`,
	`function(...) return ... end`, `function() return true end`, `error`, `pcall`, `unpack`,
}

const helpers = `
local function filled(from, to, v) local t = {} for i = from, to do t[i] = v end return t end
local function emptied(t) for k in pairs(t) do t[k] = nil end return t end
local function hooked(f) return setmetatable({}, {__call = f, __lt = f, __le = f, __eq = f, __unm = f, __concat = f, __index = f, __newindex = f, __tostring = f}) end
`

// statements use the operands a, b and c.
var statements = []string{
	`r = a + b`, `r = a % b`, `r = a ^ b`, `r = -a`, `r = #a`, `r = a .. b .. c`, `r = a < b`, `r = a == b`, `r = a[b]`, `r = a[b][c]`, `a[b] = c`, `r = a.x`, `r = a:rep(b)`,
	`r = a(b, c)`, `r = {a, b, c}`, `r = {[a] = b}`, `r = {x = a, y = r}`, `r = {unpack(a)}`, `r = {r, a(b)}`, `r = function() return a, b, r end`, `a.x, a[b] = c, r`,
	`for i = a, b, c do end`, `for k, v in a, b, c do end`, `for k, v in pairs(a) do end`, `for k in a:gmatch(b) do end`,
	`r = (function(...) return arg end)(unpack(a))`, `r = (function(...) return {...} end)(unpack(a))`, `r = (function(...) local x = 1 end)(unpack(a))`,
	`local function f(n, ...) if n > 0 then return f(n - 1, ...) end end f(99, unpack(a))`, `local function f(n) if n > 0 then f(n - 1) else error(a) end end f(180)`,
	`local function f(n) if n > 0 then pcall(f, n - 1) end end f(60)`, `(function(...) local t = arg while #t and not next(t) do end end)(unpack(a))`,
	`local function f(n) if n > 0 then return f(n - 1) end while true do pcall(a, b) end end f(20000)`,
}

// functionNames lists all that a script can call, so that a new function is tried too.
func functionNames(t testing.TB) []string {
	reply, _ := eval(newRunner(), `local all = {} for name, v in pairs(_G) do
		if name:find("^%a") and type(v) == "function" then all[#all+1] = name
		elseif type(v) == "table" and name ~= "_G" then for key, f in pairs(v) do if type(f) == "function" then all[#all+1] = name .. "." .. key end end end
	end return table.concat(all, " ")`)
	names := strings.Fields(strings.TrimPrefix(reply, "$"))
	if !slices.Contains(names, "string.rep") {
		t.Fatalf("the functions are %s", reply)
	}
	return names
}

// randomScript repeats one statement on costly operands, until its work is used up.
func randomScript(seed uint64, functions []string) string {
	dice := rand.New(rand.NewPCG(seed, 0))
	pick := func(from ...string) string { return from[dice.IntN(len(from))] }
	args := pick("a", "a, b", "a, b, c", "a, a", "a, 1, b", "a, b, 1, c", "unpack(a)", "a, unpack(b)")
	statement := fmt.Sprintf("r = %s(%s)", pick(functions...), args)
	switch dice.IntN(5) {
	case 0:
		statement = pick(statements...)
	case 1:
		specs := keycmd.Specs()
		statement = fmt.Sprintf("r = redis.pcall(%q, KEYS[1], %s)", specs[dice.IntN(len(specs))].Name, args)
	}
	loop := pick("while true do %s end", "local function f() %s end while true do pcall(f) end")
	return fmt.Sprintf("local a, b, c, r = %s, %s, %s\n"+loop, pick(operands...), pick(operands...), pick(operands...), statement)
}

func checkCounted(t *testing.T, source string) {
	run := func() (allocated uint64, took time.Duration) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		began := time.Now()
		eval(newRunner(), helpers+source)
		took = time.Since(began)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc, took
	}
	allocated, took := run()
	if allocated > mostAllocated {
		t.Errorf("it allocated %d MB:\n%s", allocated>>20, source)
	}
	for range 3 { // the least of several leaves out other programs
		if *fuzzTimed == 0 || took <= *fuzzTimed {
			return
		}
		_, again := run()
		took = min(took, again)
	}
	t.Errorf("it took %v:\n%s", took, source)
}

// To look further: go test ./internal/protocol/script -run RandomScripts -scripts 100000 -longest 50ms
func TestRandomScriptsPayForWhatTheyUse(t *testing.T) {
	functions := functionNames(t)
	for seed := range *fuzzScripts {
		checkCounted(t, randomScript(seed, functions))
	}
}

func TestEmptyPlacesAreCounted(t *testing.T) {
	for _, use := range []string{"#t", "next(t)", "unpack(t)", "cmsgpack.pack(u)"} {
		source := `local t, u = {unpack({}, 1, 7000)}, {[99999] = 1} for i = 1, 1000 do local _ = ` + use + ` end`
		if reply, _ := eval(newRunner(), source); !strings.Contains(reply, "limit of work") {
			t.Errorf("%s gave %.100s", use, reply)
		}
	}
}

func TestErrorsCostNothingForTheCallsBelowThem(t *testing.T) {
	for _, raise := range []string{"error", "nil", "function() return {} + 1 end"} {
		checkCounted(t, `local function f(n) if n > 0 then return f(n - 1) end while true do pcall(`+raise+`) end end f(15000)`)
	}
}
