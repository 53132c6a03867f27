package keycmd

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

var errNotFloat = errors.New("ERR value is not a valid float")

func parseTwoInts(args [][]byte) (a, b int64, err error) {
	a, okA := resp.ParseInt(args[0])
	b, okB := resp.ParseInt(args[1])
	if !okA || !okB {
		return 0, 0, ErrNotInteger
	}
	return a, b, nil
}

func addInts(a, b int64) (int64, error) {
	if sum := a + b; sum > a == (b > 0) {
		return sum, nil
	}
	return 0, errors.New("ERR increment or decrement would overflow")
}

// Redis adds decimals in the long doubles of x86, which is why it makes 0.3 of 0.1 and 0.2.
const (
	decimalBits        = 64
	decimalMaxExponent = 16384
	decimalMaxBytes    = 5 << 10
)

// parseDecimal returns nil for anything but a number.
func (r *Runner) parseDecimal(text []byte) *big.Float {
	r.work += workPerDecimal + workPerDigit*min(len(text), decimalMaxBytes)
	if len(text) >= decimalMaxBytes || bytes.ContainsAny(text, "pP") {
		return nil
	}
	f, _, err := big.ParseFloat(string(text), 10, decimalBits, big.ToNearestEven)
	if err != nil || magnitude(f) > decimalMaxExponent {
		return nil
	}
	return f
}

func magnitude(f *big.Float) int { return max(f.MantExp(nil), -f.MantExp(nil)) }

func (r *Runner) addDecimals(a, b *big.Float) ([]byte, error) {
	if a == nil || b == nil {
		return nil, errNotFloat
	}
	if a.IsInf() || b.IsInf() || a.Add(a, b).MantExp(nil) > decimalMaxExponent {
		return nil, errors.New("ERR increment would produce NaN or Infinity")
	}
	r.work += magnitude(a) * magnitude(a) / 8 // printing takes quadratic time
	text := bytes.TrimSuffix(bytes.TrimRight(a.Append(nil, 'f', 17), "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	return text, nil
}

func orZero(number []byte, found bool) []byte {
	if found {
		return number
	}
	return []byte("0")
}

// parseScore counts the work of one that may need long arithmetic, having more digits than a double, or lying next to zero.
func (r *Runner) parseScore(text []byte) (score float64, ok bool) {
	const longestDouble, leastExponent = 24, -1020
	score, err := strconv.ParseFloat(string(text), 64)
	if _, exponent := math.Frexp(score); len(text) > longestDouble || exponent < leastExponent {
		r.work += workPerDigit*min(len(text), decimalMaxBytes) + exponent*exponent/32
	}
	return score, err == nil && !math.IsNaN(score) && !bytes.ContainsRune(text, '_')
}

// AppendDouble appends the fewest digits that name a double, with an exponent where Redis has one.
func AppendDouble(dst []byte, f float64) []byte {
	switch {
	case math.IsNaN(f):
		return append(dst, "nan"...)
	case math.IsInf(f, 1):
		return append(dst, "inf"...)
	case math.IsInf(f, -1):
		return append(dst, "-inf"...)
	case f == math.Trunc(f) && math.Abs(f) <= 1<<62:
		return strconv.AppendInt(dst, int64(f), 10)
	}
	mantissa, power, _ := strings.Cut(strconv.FormatFloat(f, 'e', -1, 64), "e")
	exponent, _ := strconv.Atoi(power)
	_, fraction, _ := strings.Cut(mantissa, ".")
	if last := exponent - len(fraction); -7 < last && last < 8 || -4 < exponent && exponent < 4 {
		return strconv.AppendFloat(dst, f, 'f', -1, 64)
	}
	return fmt.Appendf(dst, "%se%+d", mantissa, exponent)
}
