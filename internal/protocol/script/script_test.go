package script

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	lua "github.com/yuin/gopher-lua"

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
	"late __newindex": `local t, mt = {}, {} t[250000] = 1 t[250000] = nil setmetatable(t, mt)
		while true do mt.__newindex = nil t[250000] = (function() mt.__newindex = {mt.__newindex} end)() end`,
	"commands": long + `redis.call("SET", KEYS[1], s) while true do redis.call("APPEND", KEYS[1], "") end`,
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
		`pcall(redis.pcall, "SET", "other", 1)`:           "one hash tag",
		`redis.call("DEL", KEYS[1], "other")`:             "one hash tag",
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

// Each of these does, in a few instructions, what takes milliseconds.
func TestWhatTakesLongIsCounted(t *testing.T) {
	for name, source := range map[string]string{
		"wrong type": `for i = 1, 9 do redis.pcall("HINCRBYFLOAT", KEYS[1], "f", "1e-4900") end`,
		"bad PUT":    `local bad = "\255\255\63" .. ("\0"):rep(1e6) for i = 1, 3 do redis.pcall("PUT", KEYS[1], "zset", bad) end`,
		"digits":     `local n = "0." .. ("1"):rep(5000) for i = 1, 500 do redis.pcall("INCRBYFLOAT", KEYS[1], n .. "x") end`,
		"scores": `local t = {} for i = 1, 3000 do t[i] = "1e-320" end
			redis.call("DEL", KEYS[1]) redis.pcall("ZADD", KEYS[1], unpack(t)) redis.call("ZCARD", KEYS[1])`,
		"assert": `for i = 1, 9 do ` + strings.Repeat("assert(", 90) + `unpack({1}, 1, 7900)` + strings.Repeat(")", 90) + ` end`,
		"return": `local function f(n) if n == 0 then return unpack({}, 1, 7700) end return 1, f(n - 1) end for i = 1, 9 do f(150) end`,
	} {
		if reply, changed := eval(newRunner(), write+source); !strings.Contains(reply, "limit of work") || changed {
			t.Errorf("%s gave %.100s, and changed %v", name, reply, changed)
		}
	}
}

func TestATransactionPaysToCompileItsScripts(t *testing.T) {
	for _, different := range []bool{false, true} {
		var commands [][]byte
		for i := range 30 {
			if !different {
				i = 0
			}
			commands = append(commands, testutil.Must(keycmd.EncodeScript(nil, fmt.Appendf(nil, "return %30000d", i), nil, false)))
		}
		all := testutil.Must(keycmd.EncodeTransaction(nil, commands))
		if reply, _, _ := newRunner().Run(nil, keycmd.Call{Command: all}, keycmd.State{}); (reply.Failure() != nil) != different {
			t.Errorf("with different scripts: %v, it gave %.100q", different, reply)
		}
	}
}

func TestCompiledScriptsKeepWithinTheirCache(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	for functions, scripts := range map[int]int{0: 5000, 2300: 5} {
		before := heap()
		for i := range scripts {
			testutil.Must(new(Library).Load(fmt.Appendf(nil, "return {%s%d}", strings.Repeat("function()end,", functions), i)))
		}
		if kept := heap() - before; kept > 3*cacheBytes {
			t.Errorf("%d scripts of %d functions keep %d bytes", scripts, functions, kept)
		}
	}
}

func TestAnAssignmentReachesNoLibrary(t *testing.T) {
	for _, library := range []string{"_G", "redis", "string", "getmetatable('')", "getmetatable(_G)"} {
		for _, assignment := range []string{"t.x = f()", "t.x, t.y = 1, f()", "t.x, t[f()] = 1, 2", "t.x, mt.__newindex = 1, " + library} {
			source := `local mt = {} local t = setmetatable({}, mt) local function f() mt.__newindex = ` + library + ` return 1 end ` + assignment
			if reply, _ := eval(newRunner(), source); !strings.Contains(reply, readOnly) {
				t.Errorf("%s gave %s", source, reply)
			}
		}
	}
}

// Even a write that got past every check would be gone with its run.
func TestRunsShareNoTable(t *testing.T) {
	globals["thaw"] = func(m *machine) lua.LValue {
		return m.wrap(func(m *machine) int {
			clear(m.frozen)
			return 0
		})
	}
	defer delete(globals, "thaw")
	const everywhere = `local tables = {_G, getmetatable(_G), getmetatable("")}
		for _, v in pairs(_G) do if type(v) == "table" then tables[#tables + 1] = v end end
		thaw()
		local seen = 0
		for _, t in ipairs(tables) do seen = seen + (rawget(t, "left") or 0) end
		for _, t in ipairs(tables) do t.left = 1 end
		return {seen, redis.left}`
	for r, i := newRunner(), 0; i < 2; i++ {
		if reply, _ := eval(r, everywhere); reply != "*[:0 :1]" {
			t.Errorf("run %d gave %s", i, reply)
		}
	}
}

func TestAWalkMissesNoFieldAfterARemoval(t *testing.T) {
	for _, removal := range []string{"if k == 3 then table.remove(t, k) end", "if k == 3 then for i = 1, 3 do table.remove(t) end end"} {
		source := `local t, sum = {1, 2, 3, fee = 10, tax = 20}, 0 for k, v in pairs(t) do ` + removal + ` sum = sum + v end return sum`
		if reply, _ := eval(newRunner(), source); reply != ":36" {
			t.Errorf("%s gave %s", source, reply)
		}
	}
}

func TestATransactionTakesAThousandShortScripts(t *testing.T) {
	one := testutil.Must(keycmd.EncodeScript(nil, []byte(`return redis.call("INCR", KEYS[1])`), nil, false))
	all := testutil.Must(keycmd.EncodeTransaction(nil, slices.Repeat([][]byte{one}, 1000)))
	if reply, next, _ := newRunner().Run(nil, keycmd.Call{Key: []byte("k"), Command: all}, keycmd.State{}); string(next.Value) != "1000" {
		t.Errorf("it gave %.100q", reply)
	}
}
