package keycmd

import (
	"bytes"
	"errors"
	"math"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func (r *Runner) get([][]byte) error { return r.replyText(r.state.Value, r.state.Found) }

func (r *Runner) strlen([][]byte) error { return r.replyInt(len(r.state.Value)) }

func (r *Runner) getRange(args [][]byte) error {
	first, last, err := parseTwoInts(args)
	if err != nil {
		return err
	}
	return r.replyText(Substring(r.state.Value, first, last), true)
}

// Substring returns what GETRANGE does.
func Substring(value []byte, first, last int64) []byte {
	size := int64(len(value))
	index := func(i int64) int64 {
		if i < 0 {
			return max(0, size+i)
		}
		return i
	}
	from, to := index(first), min(index(last), size-1)
	if from > to || first < 0 && last < first {
		return nil
	}
	return value[from : to+1]
}

// SetOptions are what follows the value in SET.
type SetOptions struct {
	Lifetime Lifetime

	nx, xx, ifEqual, get, keepTTL bool
	expected                      []byte
}

// Blind reports whether the SET has no need to read its key.
func (o *SetOptions) Blind() bool { return !o.nx && !o.xx && !o.ifEqual && !o.get && !o.keepTTL }

// ParseSetOptions reads them.
func ParseSetOptions(args [][]byte) (o SetOptions, err error) {
	var timed timeOption
	var when []byte
	for ; len(args) > 0; args = args[1:] {
		switch word, option := args[0], timeOptionOf(args[0]); {
		case option.unit != 0 && len(args) > 1 && !o.keepTTL && (timed.unit == 0 || timed == option):
			timed, when, args = option, args[1], args[1:]
		case is(word, "NX") && !o.xx && !o.ifEqual:
			o.nx = true
		case is(word, "XX") && !o.nx && !o.ifEqual:
			o.xx = true
		case is(word, "IFEQ") && len(args) > 1 && !o.nx && !o.xx && !o.ifEqual:
			o.ifEqual, o.expected, args = true, args[1], args[1:]
		case is(word, "GET"):
			o.get = true
		case is(word, "KEEPTTL") && timed.unit == 0:
			o.keepTTL = true
		default:
			return o, ErrSyntax
		}
	}
	o.Lifetime, err = timed.parse(when, "set")
	return o, err
}

func (r *Runner) set(args [][]byte) error { return r.setAs(String, args) }

func (r *Runner) setAs(t Type, args [][]byte) error {
	o, err := ParseSetOptions(args[1:])
	old := r.state
	switch {
	case err != nil:
		return err
	case (o.get || o.ifEqual) && old.Type != String:
		return ErrWrongType
	}
	refused := o.nx && old.Found || o.xx && !old.Found || o.ifEqual && !r.equals(o.expected)
	switch {
	case refused:
	case o.keepTTL:
		r.store(t, args[0])
	default:
		r.store(t, args[0])
		r.retime(o.Lifetime)
	}
	if o.get || refused {
		return r.replyText(old.Value, o.get && old.Found)
	}
	return r.replyOK()
}

func (r *Runner) equals(value []byte) bool { return r.state.Found && bytes.Equal(r.state.Value, value) }

// replace puts a string in place of the value and its TTL.
func (r *Runner) replace(value []byte, life Lifetime) {
	r.store(String, value)
	r.retime(life)
}

func (r *Runner) setNX(args [][]byte) error {
	absent := !r.state.Found
	if absent {
		r.store(String, args[0])
	}
	return r.replyBool(absent)
}

func setWithTTL(name string, unit stamp.Time) handler {
	return func(r *Runner, args [][]byte) error {
		ttl, err := ParseTTL(args[0], unit, name)
		if err != nil {
			return err
		}
		r.replace(args[1], Lifetime{TTL: ttl})
		return r.replyOK()
	}
}

func (r *Runner) getSet(args [][]byte) error {
	defer r.replace(args[0], Lifetime{})
	return r.get(nil)
}

func (r *Runner) getDel([][]byte) error {
	defer r.remove()
	return r.get(nil)
}

func (r *Runner) getEx(options [][]byte) error {
	if len(options) == 0 {
		return r.get(nil)
	}
	if len(options) == 1 && is(options[0], "PERSIST") {
		options = nil
	}
	life, err := ParseLifetime("getex", options)
	if err != nil {
		return err
	}
	if r.state.Found && r.deadlineOf(life) != r.state.Deadline {
		defer r.retime(life)
	}
	return r.get(nil)
}

func (r *Runner) delIfEqual(args [][]byte) error {
	equal := r.equals(args[0])
	if equal {
		r.remove()
	}
	return r.replyBool(equal)
}

func (r *Runner) appendText(args [][]byte) error {
	r.store(String, bytes.Join([][]byte{r.state.Value, args[0]}, nil))
	return r.strlen(nil)
}

// count makes INCR and INCRBY, or with a negative sign DECR and DECRBY.
func count(sign int64) handler {
	return func(r *Runner, args [][]byte) error {
		n, step, ok := int64(0), int64(1), true
		if len(args) > 0 {
			step, ok = resp.ParseInt(args[0])
		}
		if ok && sign < 0 && step == math.MinInt64 {
			return errors.New("ERR decrement would overflow")
		}
		if ok && r.state.Found {
			n, ok = resp.ParseInt(r.state.Value)
		}
		if !ok {
			return ErrNotInteger
		}
		n, err := addInts(n, sign*step)
		if err != nil {
			return err
		}
		var digits [20]byte
		r.store(String, bytes.Clone(strconv.AppendInt(digits[:0], n, 10)))
		r.out = r.out.Int(n)
		return nil
	}
}

func (r *Runner) incrByFloat(args [][]byte) error {
	sum, err := r.addDecimals(r.parseDecimal(orZero(r.state.Value, r.state.Found)), r.parseDecimal(args[0]))
	if err != nil {
		return err
	}
	r.store(String, sum)
	return r.get(nil)
}
