package script

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func newRunner() *keycmd.Runner { return &keycmd.Runner{Scripts: new(Interpreter)} }

func eval(r *keycmd.Runner, source string) (reply string, changed bool) {
	command := testutil.Must(keycmd.EncodeScript(nil, []byte(source), [][]byte{[]byte("1000")}, false))
	out, _, changed := r.Run(nil, keycmd.Call{Key: []byte("k"), Command: command, Now: 1}, keycmd.State{})
	return resptest.Text(out.Value()), changed
}

const (
	write = `redis.call("SET", KEYS[1], 1) `
	long  = `local s, z = ("1"):rep(1e6), ("1"):rep(1e6) `
)

// runaways would each take minutes or gigabytes, if what it repeats did not pay its way.
var runaways = map[string]string{
	"loop":        `while true do end`,
	"caught":      `while true do pcall(function() while true do end end) end`,
	"handled":     `while true do xpcall(function() while true do end end, type) end`,
	"tail calls":  `local function f() return f() end f()`,
	"deep errors": `local function f() f() end while true do pcall(f) end`,
	"doubling":    `local s = "x" while true do s = s .. s end`,
	"rep":         `return ("xx"):rep(2e9)`,
	"join":        long + `local t = {} for i = 1, 9999 do t[i] = s end return table.concat(t)`,
	"reply":       long + `local t = {} for i = 1, 9999 do t[i] = s end return t`,
	"gsub":        long + `return s:gsub(".", s)`,
	"pattern":     `return ("a"):rep(99):find(("a*"):rep(30) .. "b")`,
	"compare":     long + `while s <= z do end`,
	"hash":        long + `local t = {[s] = 1} while t[z] do end`,
	"coerce":      long + `while s + 1 do end`,
	"modulo":      `local a, b = 1e308, 1e-308 while a % b and math.fmod(a, b) do end`,
	"digits":      `while ("%.99f"):format(1e308) and tonumber("1e-320") do end`,
	"list":        `local t = {} for i = 1, 1e9 do t[i] = i end`,
	"fields":      `local t = {} for i = 1, 1e9 do t[-i] = i end`,
	"tables":      `local t while true do local u = {} u.next = t t = u end`,
	"closures":    `local f while true do local g = f f = function() return g end end`,
	"sparse":      `local t while true do t = {t} t[250000] = 1 end`,
	"sparse made": `local t while true do t = {[250000] = t} end`,
	"length":      `local t = {} t[99999] = 1 t[99999] = nil while #t do end`,
	"next":        `local t = {} for i = 1, 4000 do t[-i] = 1 t[-i] = nil end t.x = 1 while next(t) do end`,
	"insert":      `local t = {} while true do table.insert(t, 1, 1) end`,
	"varargs":     `local function f(...) while true do type(...) end end f(("x"):rep(7000):byte(1, -1))`,
	"inheritance": `local t = {x = 1} for i = 1, 90 do t = setmetatable({y = 1}, {__index = t}) end while t.x do end`,
	"json":        `local t = {} for i = 1, 60 do t = {t, t} end return cjson.encode(t)`,
	"msgpack":     `local t = {} for i = 1, 60 do t = {t, t} end return cmsgpack.pack(t)`,
	"commands":    long + `redis.call("SET", KEYS[1], s) while true do redis.call("APPEND", KEYS[1], "") end`,
}

func TestARunawayScriptIsStoppedAndChangesNothing(t *testing.T) {
	r := newRunner()
	for name, source := range runaways {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reply, changed := eval(r, write+source)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !strings.Contains(reply, "limit of work") || changed || allocated > 48<<20 {
			t.Errorf("%s gave %.100s, changed %v, and allocated %d bytes", name, reply, changed, allocated)
		}
		if reply, _ := eval(r, "return 1"); reply != ":1" {
			t.Errorf("after %s, the next script gave %s", name, reply)
		}
	}
}

func TestARefusedScriptChangesNothing(t *testing.T) {
	for source, want := range map[string]string{
		`pcall(redis.pcall, "SET", "other", 1)`:           "only one key",
		`redis.call("DEL", KEYS[1], "other")`:             "only one key",
		`redis.pcall("APPEND", KEYS[1], ("x"):rep(2^20))`: "over the limit of 1048576",
		`return ("x"):rep(3e6)`:                           "reply would be over",
		`local t = {} t[1] = t return t`:                  "nested",
		"return " + strings.Repeat("not ", 5000) + "1":    "syntax levels",
		strings.Repeat(" ", MaxSourceBytes):               "over the limit of 32768",
		"\x1bLua":                                         "compiling",
	} {
		if reply, changed := eval(newRunner(), write+source); reply[0] != '-' || !strings.Contains(reply, want) || changed {
			t.Errorf("%.50s gave %.200s, and changed %v", source, reply, changed)
		}
	}
}

func TestAScriptReachesNothingOutsideItself(t *testing.T) {
	for name := range strings.FieldsSeq("os io debug package require dofile loadfile load loadstring print collectgarbage coroutine channel getfenv setfenv") {
		if reply, _ := eval(newRunner(), "return "+name); !strings.Contains(reply, "nonexistent global variable") {
			t.Errorf("%s gave %s", name, reply)
		}
	}
}

func TestAScriptHasOneOutcome(t *testing.T) {
	const source = `local all = {tostring({}), math.random(1e9)} for k in pairs(_G) do all[#all + 1] = k end
		for k in pairs(math) do all[#all + 1] = k end return all`
	a, b := newRunner(), newRunner()
	first, _ := eval(a, source)
	eval(b, "math.randomseed(5)")
	if second, _ := eval(b, source); first != second || first[0] != '*' || a.Work() != b.Work() {
		t.Errorf("%s\nafter %d work, and then\n%s\nafter %d", first, a.Work(), second, b.Work())
	}
}

func TestTheLibraryKeepsOnlyTheScriptsInUse(t *testing.T) {
	var library Library
	used, unused := testutil.Must(library.Load([]byte("return 1"))), testutil.Must(library.Load([]byte("return 2")))
	for i := range 2 * cacheBytes / MaxSourceBytes {
		testutil.Must(library.Load(fmt.Appendf(nil, "return %30000d", i)))
		if library.Source(used) == nil {
			t.Fatal("a script in use was dropped")
		}
	}
	if library.Source(unused) != nil {
		t.Error("an unused script was kept")
	}
}

func BenchmarkRunaway(b *testing.B) {
	for name, source := range runaways {
		b.Run(name, func(b *testing.B) {
			for r := newRunner(); b.Loop(); {
				eval(r, source)
			}
		})
	}
}

func BenchmarkRateLimit(b *testing.B) {
	for r := newRunner(); b.Loop(); {
		eval(r, `local n = redis.call("INCR", KEYS[1]) if n == 1 then redis.call("PEXPIRE", KEYS[1], ARGV[1]) end return {n, redis.call("PTTL", KEYS[1])}`)
	}
}
