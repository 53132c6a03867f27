package keycmd

import (
	"bytes"
	"errors"
	"math/big"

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
func parseDecimal(text []byte) *big.Float {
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
