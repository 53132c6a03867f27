-- Each line is a script. They run in order on one key, with ARGV = {"10", "0.25", "a b"}.
return {KEYS[1], ARGV[1], #KEYS, #ARGV, 1.9, -1.9, true, false, "x", {1, {2}}, nil, 5}
return nil
return {ok = "FINE"}
return {err = "MINE no good"}
return {redis.status_reply("A"), redis.error_reply("B c"), redis.error_reply("word"), redis.error_reply("-X y")}
return {redis.sha1hex(""), redis.sha1hex(12), server == redis, _VERSION, redis.replicate_commands(), redis.LOG_WARNING}
return {redis.call("GET", KEYS[1]) == false, redis.call("set", KEYS[1], ARGV[1]).ok, redis.call("INCRBY", KEYS[1], 5)}
local r = {} for i, n in ipairs{0.1, 1/3, 1e15, 1799486734123456, 1e20, 1e100, -2.5e-9, 3} do redis.call("SET", KEYS[1], n) r[i] = redis.call("GET", KEYS[1]) end return r
return redis.call("HGET", KEYS[1], "f")
return redis.pcall("HGET", KEYS[1], "f").err
return {pcall(redis.call, "HGET", KEYS[1], "f")}
return {redis.pcall("GET").err, redis.pcall().err, redis.pcall("GET", {}).err}
redis.call("SET", KEYS[1], "stands") error("late")
return redis.call("GETDEL", KEYS[1])
redis.call("ZADD", KEYS[1], 1.5, "a", 2, "b") return {redis.call("ZRANGE", KEYS[1], 0, -1, "WITHSCORES"), redis.call("ZSCORE", KEYS[1], "a"), redis.call("TYPE", KEYS[1]).ok}
redis.call("DEL", unpack(KEYS)) redis.call("HSET", KEYS[1], "a", 1) return {redis.call("HGETALL", KEYS[1]), redis.call("HMGET", KEYS[1], "x", "a")}
local t = redis.call("TIME") return {#t, type(t[1]), t[1] + 0 > 1e9, tonumber(t[2]) < 1e6}
return redis.call("WHAT", KEYS[1])
return +
error({err = "MINE thrown"})
return missing
global = 1
function global() end
string.len = nil
rawset(_G, "x", 1)
setmetatable(redis, {})
getmetatable("").__index = {}
local t = setmetatable({}, {__newindex = math}) t.floor = 1
table.insert(cjson, 1)
return {tostring(1), tostring(0.1 + 0.2), tostring(1/3), tostring(1e14), tostring(1e15), tostring(123456789012345), tostring(-1e-5), tostring(1/0), 2^53 .. "", 1 .. 2}
return {tonumber("1e3"), tonumber(" 0x1F "), tonumber("010"), tonumber("1_0") == nil, tonumber("") == nil, tonumber("z", 36), tonumber("12", 2) == nil, tonumber(false) == nil, 010, 0x10}
return {ARGV[1] + 1, "010" + 0, tostring(ARGV[1] * ARGV[2]), -ARGV[1], 5 % 3, -5 % 3, 5 % -3, tostring(5.5 % 2), 2 ^ 10, ARGV[1] % 4}
return ARGV[3] + 1
return ARGV[1] < 5
return {} .. "x"
local n = 0 for i = 1, ARGV[1] do n = n + i end for i = 5, 1, -2 do n = n + i end while n < 100 do n = n * 2 end repeat local m = n + 1 n = m until m > 130 return n
local a, b = 1, 2 a, b = b, a local t, i = {}, 1 i, t[i] = i + 1, 20 t[1], t[2] = 5, t[1] local c, d c, d = 1 return {a, b, i, t, c, d == nil}
local function f(...) return select("#", ...), ... end return {{f()}, {f(1, 2)}, {(f(1, 2))}, {f(1), f(3)}, select(-1, 7, 8), {select(2, 7, 8, 9)}}
local function fib(n) if n < 2 then return n end return fib(n - 1) + fib(n - 2) end return fib(12)
local f = 5 local f = function() return f end return f()
local n = 0 local function add() n = n + 1 end pcall(error, "x") add() add() return n
local n = 0 local function outer(k) pcall(function() n = n + k k = 7 error("x") end) n = n + k error("y") end pcall(outer, 1) n = n + 1 pcall(outer, 1) return n
local fs = {} for i = 1, 3 do fs[i] = function() i = i + 1 return i end pcall(error) end return {fs[1](), fs[1](), fs[3]()}
return {xpcall(function() error("x", 0) end, function(e) return e .. "y" end)}
return {select(2, pcall(error, {7}))[1], assert(1, 2), pcall(assert, false) == false, select(2, pcall(function() error("at") end))}
local P = {} P.__index = P function P.new(n) return setmetatable({n = n}, P) end function P:twice() return 2 * self.n end P.__add = function(a, b) return a.n + b.n end P.__concat = function() return "c" end return {P.new(2):twice(), P.new(1) + P.new(2), P.new(1) .. "x"}
local t = {3, 1, 2} table.insert(t, 4) table.insert(t, 1, 9) local a, b = table.remove(t), table.remove(t, 2) table.sort(t) local s = table.concat(t, ",") table.sort(t, function(x, y) return x > y end) return {a, b, s, t, table.getn(t), table.maxn({[7] = 1}), table.remove({}) == nil, {unpack({1, 2, 3}, 2)}}
local t, n = {1, 2, a = 3, [1e6] = 4, [-1] = 5, [0] = 6, [2.5] = 7}, 0 for k, v in pairs(t) do n = n + v t[k] = nil end return {n, next(t) == nil}
local t, n = {1, 2, 3}, 0 t[0] = 10 t.x = 20 t[3] = nil for k, v in pairs(t) do n = n + v end for i, v in ipairs(t) do n = n + i end return {n, #t}
local t = {} for i = 1, 5000 do t[#t + 1] = i end for k, v in pairs(t) do t[k] = v + 1 end return #table.concat(t)
local s = "Héllo" return {#s, s:upper(), s:lower(), s:sub(2, -2), s:sub(0), s:sub(-100, 2), s:sub(9), s:rep(2), s:reverse(), s:byte(), {s:byte(-2, -1)}, string.char(104, 255), string.len(12), (""):rep(-1)}
return {string.format("%d %5d %-5d| %05d %+d %x %X %o %c %i %%", 3.7, 1, 2, 3, 4, 255, 255, 8, 65, "12"), string.format("%f %.2f %e %g %g %.17g %.0f", 1.5, 2.675, 12345.678, 1234567.8, 1e-5, 0.1, 1799486734123), string.format("%s %5s %-5s| %.1s %s %q", "a", "é", "b", "xyz", 0.1 + 0.2, 'a"\n\0')}
return string.format("%y", 1)
return string.format("%d")
return {{("a.b"):find(".", 1, true)}, {("hello"):find("l+")}, {("hello"):find("(h)(e)")}, {("x"):find("", 5)}, ("x"):find("y") == nil, {("hello"):find("l", -2)}, {("k=v"):match("^(%w+)=(%w+)$")}, {("abc"):match("()b()")}}
return {("  x y "):match("^%s*(.-)%s*$"), ("f(a(b)c)d"):match("%b()"), ("THE (quick) fox"):match("%f[%l]%a+"), ("abab"):match("(ab)%1"), ("a-]z"):match("[]%-]+"), ("a1_"):match("[^%a%d]"), ("x$y"):match("x$y"), ("12.5"):match("^-?%d+%.?%d*"), ("a b"):match("%S+$"), ("dog"):match("[a-f]")}
local r = {} for k, v in ("a=1, b=2"):gmatch("(%w)=(%w)") do r[#r + 1] = k .. v end for w in ("a,,b"):gmatch("[^,]*") do r[#r + 1] = w end return r
return {{("hello"):gsub("l", "L")}, {("abc"):gsub("", "-")}, {("abc"):gsub("%w", "%0%1%%", 2)}, {("aaa"):gsub("^a", 1)}, {("a b"):gsub("%w", {a = "x"})}, {("a b"):gsub("(%w)", string.upper)}, {("abc"):gsub("b*", "X")}}
return ("a"):match("[a")
return ("a"):match("(a")
return {math.floor(-1.5), math.ceil("1.2"), math.max(1, 5, 3), math.min(ARGV[1], 20), math.abs(-2), math.fmod(-7, 3), math.pow(2, 8), math.sqrt(16), math.log10(1000), tostring(math.huge), tostring(math.pi), {math.modf(3.5)}, math.random(1), math.random(4, 4), math.random() < 1}
return {bit.band(12, 10), bit.bor(1, 2, 4), bit.bxor(5, 1), bit.bnot(0), bit.lshift(1, 31), bit.rshift(-1, 28), bit.arshift(-256, 4), bit.tobit(2^32 + 5), bit.tohex(255), bit.tohex(-1, -4), bit.rol(1, 33), bit.bswap(1)}
return {cjson.encode({1, "a/b\n\1\255", true, cjson.null, {}, {k = 0.1}, 1e15}), cjson.encode({[1] = 1, [3] = 3}), cjson.encode({[0] = 1}), cjson.encode(nil), cjson.encode('"')}
local v = cjson.decode('{"a": [1, 2.5e1, null, false], "s": "\\u00e9\\n", "o": {}}') return {#v.a, v.a[2], v.a[3] == cjson.null, v.s, next(v.o) == nil, cjson.decode("7")}
return cjson.decode("{")
return cjson.encode({[100] = 1})
return cjson.encode(type)
local t = {} t[1] = t return cjson.encode(t)
return cmsgpack.pack(0, 127, 128, 65536, 2^40, -1, -33, -129, -2^40, 0.5, 0.1, "s", ("x"):rep(40), ("y"):rep(300), true, nil, {}, {1, {2}}, {k = "v"}, {[2] = 1}, {("z"):rep(20):byte(1, -1)})
local a, b, c, d = cmsgpack.unpack(cmsgpack.pack({1, -200, 2^40, "s", -5, {("z"):rep(20):byte(1, -1)}}, {k = 0.1}, ("x"):rep(300), false)) return {a, tostring(b.k), #c, d == false}
return cmsgpack.unpack("\221\255\255\255\255")
local function f(s) local n = 5 s = tostring(s) .. n return {s, n} end return f(1)
local f while true do do local x = 1 f = function() return x end break end end local a, b, c = 7, 8, 9 return f()
local z = ARGV[1] - 10 local n = -z return table.concat({z * -1, n + n, n - z, z / -5, n ^ 3, n % 3, n * 1, n + z, 1 / (z * -1), "-0" * 1, -"0"}, " ")
local n = math.ceil(-0.5) return table.concat({n, math.max(n, 0), math.max(0, n), math.min(n, 0), math.min(0, n), math.abs(n), math.sqrt(n), math.fmod(-4, 2), math.modf(-3)}, " ")
local n = tonumber("-0") * 1 return {n, n == 0, tostring(n), string.format("%d %g %.1f %e %s", n, n, n, n, n), cjson.encode({n}), tostring(cjson.decode("-0")), cmsgpack.pack(n), ({[0] = 1})[n]}
local n = tonumber("-0") * 1 redis.call("SET", KEYS[1], n) local got = redis.call("GET", KEYS[1]) redis.call("DEL", KEYS[1]) return got
return {tostring(-0), tostring(0 * -1), tostring(0)}
return {tostring(0), tostring(-0)}
local t = setmetatable({}, {__add = function(a, b) return type(a) .. type(b) end, __pow = function() return "^" end}) return {t + "1", "x" + t, 2 ^ t}
return {struct.pack("I", 7), struct.pack(">hHbB", -2, 513, -1, 255), struct.pack("<lLT", -3, 2^63, 9), struct.pack("fd>d", 0.1, 1e300, -2.5)}
return {struct.pack("Lc0", 3, "abc"), struct.pack("sc2x", "ab", "xyz"), struct.pack("!4bi2bd", 1, 2, 3, 4), struct.pack(">i3 I1", -70000, 300)}
return {struct.unpack("Lc0", struct.pack("Lc0", 3, "abcd"))}
return {struct.unpack(">hHsxc2i3", "\255\254\2\1ab\0-xy\255\0\1")}
return {tostring((struct.unpack("!bd", struct.pack("!bd", 1, 0.25), 1))), struct.unpack("b", "ab", 2), struct.size("!4bi2bd"), struct.size("c5x")}
return {pcall(struct.unpack, "i", "ab") or "no", pcall(struct.pack, "z") or "no", pcall(struct.size, "s") or "no", pcall(struct.unpack, "c0", "a") or "no", pcall(struct.unpack, "b", "a", 0) or "no", pcall(struct.pack, "c3", "a") or "no", pcall(struct.unpack, "s", "a", 9) or "no"}
