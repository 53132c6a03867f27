package keycmd

import (
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// key is one key with its clock.
type key struct {
	t *testing.T
	Runner
	State
	now stamp.Time
}

func newKey(t *testing.T) *key { return &key{t: t, now: 1000 * stamp.Second} }

// do returns the reply in RESP3, with spaces for line breaks.
func (k *key) do(command []byte) string {
	reply, next, changed := k.Run(nil, Call{Key: []byte("k"), Command: command, Now: k.now}, k.State)
	if changed {
		k.State = next
	}
	return strings.Join(strings.Fields(string(reply.AppendRESP(nil, resp.V3))), " ")
}

// story takes lines of "command => start of reply".
func (k *key) story(lines string) {
	k.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(lines)) {
		command, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		got := k.do(Command(strings.Fields(command)...))
		if got != want && (want[0] != '-' || !strings.HasPrefix(got, want)) {
			k.t.Errorf("%.80s gave %.200s, want %s", command, got, want)
		}
	}
}

func TestAHoldHasOneOwnerUntilItEnds(t *testing.T) {
	k := newKey(t)
	k.story(`
		SET ann NX EX 10 => +OK
		SET bob NX EX 10 => _
		DELIFEQ bob => :0
		SET cy IFEQ ann KEEPTTL GET => $3 ann
		EXPIRE 5 GT => :0
		TTL => :10`)
	k.now += 10 * stamp.Second
	k.story(`
		EXPIRE 5 XX => :0
		SETNX bob => :1
		TTL => :-1
		DELIFEQ bob => :1
		GETDEL => _`)
}

func TestCounters(t *testing.T) {
	newKey(t).story(`
		INCR => :1
		INCRBY 0 => :1
		INCRBY 9223372036854775807 => -ERR increment or decrement would overflow
		DECRBY x => -ERR value is not an integer
		DECR => :0
		INCRBYFLOAT 0.1 => $3 0.1
		INCRBYFLOAT 0.2 => $3 0.3
		INCR => -ERR value is not an integer`)
}

func TestAnOversizedValueUndoesItsTransaction(t *testing.T) {
	k := newKey(t)
	both, _ := EncodeTransaction(nil, [][]byte{Command("INCR"), Command("APPEND", strings.Repeat("x", MaxValueBytes))})
	if got := k.do(both); got != "-"+ErrLargeValue.Error() || k.Found {
		t.Errorf("got %s, and a value: %v", got, k.Found)
	}
}

func TestAFieldThatIsNamedManyTimesMakesNoHugeReply(t *testing.T) {
	k := newKey(t)
	k.do(Command("HSET", "f", strings.Repeat("x", MaxValueBytes/2)))
	reply, _, _ := k.Run(nil, Call{Command: Command(strings.Fields("HMGET" + strings.Repeat(" f", 1000))...)}, k.State)
	if reply.Failure() == nil || cap(reply) > 2*MaxReplyBytes {
		t.Errorf("it took %d bytes, and gave %.50q", cap(reply), reply)
	}
}

func TestTheStoredFormsNeverChange(t *testing.T) {
	for command, want := range map[string]State{
		"HSET b 1 a 22":   {Type: 1, Value: []byte("\x02\x01b\x011\x01a\x0222")},
		"SADD b a b":      {Type: 2, Value: []byte("\x02\x01b\x01a")},
		"ZADD 2 a -1.5 b": {Type: 3, Value: []byte("\x02\x01b\x08\xbf\xf8\x00\x00\x00\x00\x00\x00\x01a\x08\x40\x00\x00\x00\x00\x00\x00\x00")},

		"LPUSH a " + strings.Repeat("b", 128): {Type: 4, Value: []byte("\x02\x80\x01" + strings.Repeat("b", 128) + "\x01a")},
	} {
		k := newKey(t)
		if k.do(Command(strings.Fields(command)...)); k.Type != want.Type || string(k.Value) != string(want.Value) || !wellFormed(k.Type, k.Value) {
			t.Errorf("%s stored the %s %q", command, k.Type, k.Value)
		}
	}
}

// No bytes may cause a panic, and no command may spoil a good value.
func FuzzRun(f *testing.F) {
	for t, words := range []string{"SET 1", "HSET a 1 b 2", "SADD a b", "ZADD 1 a 2 b", "RPUSH a b"} {
		_, s, _ := new(Runner).Run(nil, Call{Command: Command(strings.Fields(words)...)}, State{})
		for _, spec := range specs {
			for _, args := range []string{"", "\x011", "\x010\x02-1", "\x011\x01a"} {
				if spec.on == Type(t) || spec.on == anyType && t == 0 {
					f.Add(append([]byte{spec.code}, args...), byte(t), s.Value)
				}
			}
		}
	}
	f.Fuzz(func(t *testing.T, command []byte, kind byte, value []byte) {
		s := State{Found: true, Type: Type(kind) % (List + 1), Value: value}
		reply, next, _ := new(Runner).Run(nil, Call{Command: command, Now: 1}, s)
		for _, r := range []Reply{reply, value} {
			r.AppendRESP(nil, resp.V2)
			r.Value()
		}
		if next.Found && wellFormed(s.Type, value) && !wellFormed(next.Type, next.Value) {
			t.Errorf("it made the %s %q", next.Type, next.Value)
		}
	})
}

func TestEveryFieldOfAnyLengthIsFound(t *testing.T) {
	hash, set := newKey(t), newKey(t)
	field := func(i int) string { return strings.Repeat(string(rune('a'+i%2)), 1+i/2) + "z" }
	for i := range 400 {
		hash.do(Command("HSET", field(i), strings.Repeat("v", i*7%200)))
		set.do(Command("SADD", field(i)))
	}
	for i := range 400 {
		hash.story(fmt.Sprintf("HSTRLEN %s => :%d", field(i), i*7%200))
		set.story(fmt.Sprintf("SISMEMBER %s => :1\nSISMEMBER c%[1]s => :0", field(i)))
	}
}

func BenchmarkLargeHash(b *testing.B) {
	var r Runner
	words := []string{"HSET"}
	for i := range 20_000 {
		words = append(words, fmt.Sprintf("field%06d", i), fmt.Sprintf("%032d", i))
	}
	_, hash, _ := r.Run(nil, Call{Command: Command(words...)}, State{})
	for _, command := range []string{"HGET field010000", "HSET field010000 v"} {
		b.Run(command, func(b *testing.B) {
			for call := (Call{Command: Command(strings.Fields(command)...)}); b.Loop(); {
				r.Run(nil, call, hash)
			}
		})
	}
}
