package script

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

const spaces = " \t\n\v\f\r"

// toNumber converts as Lua does, which reads a string with C's strtod.
func (m *machine) toNumber(v lua.LValue) (float64, bool) {
	text, isText := v.(lua.LString)
	if !isText {
		n, ok := v.(lua.LNumber)
		return float64(n), ok
	}
	m.spend(numberWork + 8*len(text))
	digits := strings.Trim(string(text), spaces)
	if strings.ContainsAny(digits, "xX") && !strings.ContainsAny(digits, "pP") {
		digits += "p0"
	}
	n, err := strconv.ParseFloat(digits, 64)
	m.spend(extremeWork(n))
	return n, (err == nil || errors.Is(err, strconv.ErrRange)) && !strings.Contains(digits, "_")
}

// extremeWork is for converting a number so large or small that it takes long arithmetic.
func extremeWork(n float64) int {
	_, exponent := math.Frexp(n)
	return exponent * exponent / 32
}

// toText converts a string or a number, which Lua prints with 14 digits.
func (m *machine) toText(v lua.LValue) (string, bool) {
	n, isNumber := v.(lua.LNumber)
	if !isNumber {
		text, ok := v.(lua.LString)
		return string(text), ok
	}
	m.spend(numberWork)
	if !isFinite(float64(n)) {
		return string(keycmd.AppendDouble(nil, float64(n))), true
	}
	return strconv.FormatFloat(float64(n), 'g', 14, 64), true
}

func isFinite(n float64) bool { return !math.IsNaN(n) && !math.IsInf(n, 0) }

// truncate converts as C does on x86, whatever this machine is.
func truncate(n float64) int64 {
	if n >= math.MinInt64 && n < math.MaxInt64 {
		return int64(n)
	}
	return math.MinInt64
}

// number returns the nth argument.
func (m *machine) number(n int) float64 {
	f, ok := m.toNumber(m.Get(n))
	if !ok {
		m.TypeError(n, lua.LTNumber)
	}
	return f
}

// integer returns the nth argument, held within 32 bits.
func (m *machine) integer(n int) int {
	return int(int32(truncate(max(math.MinInt32, min(m.number(n), math.MaxInt32)))))
}

func (m *machine) intOr(n, otherwise int) int {
	if m.Get(n) == lua.LNil {
		return otherwise
	}
	return m.integer(n)
}

func (m *machine) openMath() *lua.LTable {
	library := map[string]function{
		"max":    extreme(func(x, y float64) bool { return x > y }),
		"min":    extreme(func(x, y float64) bool { return x < y }),
		"random": (*machine).randomNumber,
		"randomseed": func(m *machine) int {
			m.spend(numberWork)
			m.random = rand.New(rand.NewPCG(math.Float64bits(m.number(1)), 0))
			return 0
		},
		"modf": func(m *machine) int {
			whole, fraction := math.Modf(m.number(1))
			return m.give(lua.LNumber(whole), lua.LNumber(fraction))
		},
		"frexp": func(m *machine) int {
			fraction, exponent := math.Frexp(m.number(1))
			return m.give(lua.LNumber(fraction), lua.LNumber(exponent))
		},
		"ldexp": func(m *machine) int { return m.give(lua.LNumber(math.Ldexp(m.number(1), m.integer(2)))) },
	}
	for name, f := range map[string]func(float64) float64{
		"abs": math.Abs, "ceil": math.Ceil, "floor": math.Floor, "sqrt": math.Sqrt, "exp": math.Exp, "log": math.Log, "log10": log10,
		"sin": math.Sin, "cos": math.Cos, "tan": math.Tan, "asin": math.Asin, "acos": math.Acos, "atan": math.Atan,
		"sinh": math.Sinh, "cosh": math.Cosh, "tanh": math.Tanh,
		"deg": func(x float64) float64 { return x / (math.Pi / 180) }, "rad": func(x float64) float64 { return x * (math.Pi / 180) },
	} {
		library[name] = func(m *machine) int { return m.give(lua.LNumber(f(m.number(1)))) }
	}
	for name, f := range map[string]func(x, y float64) float64{"pow": math.Pow, "atan2": math.Atan2, "fmod": math.Mod, "mod": math.Mod} {
		library[name] = func(m *machine) int {
			x, y := m.number(1), m.number(2)
			m.spend(numberWork + extremeWork(x) + extremeWork(y))
			return m.give(lua.LNumber(f(x, y)))
		}
	}
	t := m.define(m.NewTable(), library)
	t.RawSetString("pi", lua.LNumber(math.Pi))
	t.RawSetString("huge", lua.LNumber(math.Inf(1)))
	return t
}

// log10 is exact for powers of ten, as C's is.
func log10(x float64) float64 {
	log := math.Log10(x)
	if power := math.Round(log); isFinite(log) && math.Pow10(int(power)) == x {
		return power
	}
	return log
}

// extreme keeps the first of equals, such as 0 and -0, as Lua does.
func extreme(beats func(x, y float64) bool) function {
	return func(m *machine) int {
		result := m.number(1)
		for i := 2; i <= m.GetTop(); i++ {
			if n := m.number(i); beats(n, result) {
				result = n
			}
		}
		return m.give(lua.LNumber(result))
	}
}

func (m *machine) randomNumber() int {
	if m.random == nil {
		m.random = rand.New(rand.NewPCG(uint64(m.script.Now()), m.script.Fingerprint()))
	}
	fraction := m.random.Float64()
	if m.GetTop() == 0 {
		return m.give(lua.LNumber(fraction))
	}
	low, high := 1, m.integer(1)
	if m.GetTop() > 1 {
		low, high = high, m.integer(2)
	}
	if low > high {
		m.ArgError(m.GetTop(), "interval is empty")
	}
	return m.give(lua.LNumber(low + int(fraction*float64(high-low+1))))
}

// bitLibrary is LuaBitOp, which works on 32 bits and gives signed results.
var bitLibrary = map[string]function{
	"tobit":   bitwise(func(a, _ uint32) uint32 { return a }),
	"band":    bitwise(func(a, b uint32) uint32 { return a & b }),
	"bor":     bitwise(func(a, b uint32) uint32 { return a | b }),
	"bxor":    bitwise(func(a, b uint32) uint32 { return a ^ b }),
	"lshift":  bitwise(func(a, b uint32) uint32 { return a << (b & 31) }),
	"rshift":  bitwise(func(a, b uint32) uint32 { return a >> (b & 31) }),
	"arshift": bitwise(func(a, b uint32) uint32 { return uint32(int32(a) >> (b & 31)) }),
	"rol":     bitwise(func(a, b uint32) uint32 { return bits.RotateLeft32(a, int(b&31)) }),
	"ror":     bitwise(func(a, b uint32) uint32 { return bits.RotateLeft32(a, -int(b&31)) }),
	"bnot":    func(m *machine) int { return m.give(lua.LNumber(int32(^m.word(1)))) },
	"bswap":   func(m *machine) int { return m.give(lua.LNumber(int32(bits.ReverseBytes32(m.word(1))))) },
	"tohex": func(m *machine) int {
		m.spend(numberWork)
		text, digits := fmt.Sprintf("%08x", m.word(1)), m.intOr(2, 8)
		if digits < 0 {
			text, digits = strings.ToUpper(text), -digits
		}
		return m.give(lua.LString(text[8-min(digits, 8):]))
	},
}

func (m *machine) word(n int) uint32 { return uint32(truncate(math.RoundToEven(m.number(n)))) }

func bitwise(f func(a, b uint32) uint32) function {
	return func(m *machine) int {
		result := m.word(1)
		for i := 2; i <= m.GetTop(); i++ {
			result = f(result, m.word(i))
		}
		return m.give(lua.LNumber(int32(result)))
	}
}
