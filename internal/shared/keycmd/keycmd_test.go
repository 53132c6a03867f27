package keycmd

import (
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
