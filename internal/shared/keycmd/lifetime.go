package keycmd

import (
	"fmt"
	"math"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const maxTTL = 1000 * 366 * 24 * 3600 * stamp.Second

// Lifetime is a TTL, or else a deadline. The zero Lifetime has no end.
type Lifetime struct{ TTL, Deadline stamp.Time }

// Left returns the TTL that the lifetime comes to, which is negative if that is over.
func (l Lifetime) Left(now stamp.Time) stamp.Time {
	switch {
	case l.Deadline == 0:
		return l.TTL
	case l.Deadline <= now:
		return -1
	}
	return l.Deadline - now
}

// ParseTTL reads a TTL. An error names the command.
func ParseTTL[T resp.Text](arg []byte, unit stamp.Time, command T) (stamp.Time, error) {
	return parseTime(arg, unit, command, maxTTL, "over 1000 years")
}

// ParseDeadline reads a time since 1970.
func ParseDeadline[T resp.Text](arg []byte, unit stamp.Time, command T) (stamp.Time, error) {
	return parseTime(arg, unit, command, keyspace.MaxDeadlineUnixMilli*stamp.Millisecond, "after the year 29999")
}

func parseTime[T resp.Text](arg []byte, unit stamp.Time, command T, limit stamp.Time, beyond string) (stamp.Time, error) {
	n, ok := resp.ParseInt(arg)
	switch {
	case !ok:
		return 0, ErrNotInteger
	case n <= 0:
		return 0, fmt.Errorf("ERR invalid expire time in '%s' command", strings.ToLower(string(command)))
	case stamp.Time(n) > limit/unit:
		return 0, fmt.Errorf("ERR invalid expire time in '%s' command: it is %s", strings.ToLower(string(command)), beyond)
	}
	return stamp.Time(n) * unit, nil
}

// timeOption is EX, PX, EXAT or PXAT. The zero timeOption is none of them.
type timeOption struct {
	unit     stamp.Time
	absolute bool
}

func timeOptionOf(word []byte) timeOption {
	switch {
	case is(word, "EX"), is(word, "EXAT"):
		return timeOption{stamp.Second, len(word) > 2}
	case is(word, "PX"), is(word, "PXAT"):
		return timeOption{stamp.Millisecond, len(word) > 2}
	}
	return timeOption{}
}

func (o timeOption) parse(arg []byte, command string) (l Lifetime, err error) {
	switch {
	case o.absolute:
		l.Deadline, err = ParseDeadline(arg, o.unit, command)
	case o.unit != 0:
		l.TTL, err = ParseTTL(arg, o.unit, command)
	}
	return l, err
}

// ParseLifetime reads the one option EX, PX, EXAT or PXAT, if there is any.
func ParseLifetime(command string, options [][]byte) (Lifetime, error) {
	if len(options) == 0 {
		return Lifetime{}, nil
	}
	option := timeOptionOf(options[0])
	if option.unit == 0 || len(options) != 2 {
		return Lifetime{}, ErrSyntax
	}
	return option.parse(options[1], command)
}

// ParseExpire reads the time of EXPIRE or one of its kin, whose name is in lower case.
func ParseExpire(command string, arg []byte) (Lifetime, error) {
	option := timeOption{stamp.Second, strings.HasSuffix(command, "at")}
	if command[0] == 'p' {
		option.unit = stamp.Millisecond
	}
	// As in Redis, a time is valid only if its milliseconds fit in 64 bits.
	if n, ok := resp.ParseInt(arg); ok && n <= 0 && n >= math.MinInt64/int64(option.unit/stamp.Millisecond) {
		return Lifetime{Deadline: 1}, nil
	}
	return option.parse(arg, command)
}

// Lapse returns the reply of TTL and its kin: the time left or the deadline, or a code for none.
func (s *State) Lapse(now, unit stamp.Time, left bool) int64 {
	at := s.Deadline
	switch {
	case !s.Found:
		return -2
	case at == 0:
		return -1
	case left:
		at = max(0, at-now)
	}
	return int64((at + unit/2) / unit)
}

func (r *Runner) deadlineOf(l Lifetime) stamp.Time {
	if l.TTL != 0 {
		return r.call.Now + l.TTL
	}
	return l.Deadline
}

// retime gives the value a lifetime.
func (r *Runner) retime(l Lifetime) {
	if l.Left(r.call.Now) < 0 {
		r.remove()
		return
	}
	r.state.Deadline, r.retimed = r.deadlineOf(l), true
	replaced := r.state.Replaced
	r.store(r.state.Type, r.state.Value)
	r.state.Replaced = replaced
}
