package usual

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

const base = 1_800_000_000 * stamp.Second

func someTimes(dice *rand.Rand) (v stamp.Vector) {
	for r := range dice.IntN(len(v) + 1) {
		v[r] = [...]stamp.Time{0, base, base - 1<<31, base + 1<<31, base + 1<<31 - 1, 1, base - stamp.Time(dice.Uint32N(1e6))}[dice.IntN(7)]
	}
	return v
}

func TestAnItemStandsForItsRequestOrReply(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		number, key := dice.Uint64N(1<<(highBits+lowBits-keyBits)), dice.IntN(MaxKeys)
		h := header{base, terms{uint32(number >> (lowBits - keyBits)), base - 5, base - 9}}
		a := ask{
			id: uint32(number<<keyBits) | uint32(key), shard: keyspace.Shard(dice.Uint32()), manner: Manner(dice.Uint32()) &^ ownWrite, visited: 5,
			maxValue: 70_000, view: &view{someTimes(dice), base + 3}, tokenCut: new(someTimes(dice)), own: wire.Own{Before: base, Log: 2}, loader: 9,
		}
		var id uint64
		Spell(&wire.Usual{Frame: h.appendAsk(h.append(nil), &a, []byte("fare"))}, func(shard keyspace.Shard, m wire.Message) {
			req := m.(*wire.Request)
			id = req.ID
			if shard != a.shard || req.Cut != a.view.cut || req.Now != a.view.now || req.Verb != a.manner.Verb() || req.Read.Own != a.own ||
				req.Era != h.era || req.Restart != h.restart || req.Visited != a.visited || req.Read.MaxValue != a.maxValue || string(req.Keys[0]) != "fare" ||
				a.manner&(Snapshot|shared) != 0 && req.Read.TokenCut != *a.tokenCut || req.Leases() != (a.manner&Loads != 0) {
				t.Fatalf("%+v became %+v", a, req)
			}
		})
		if gotNumber, gotKey := CallOf(id); !IsItem(id) || gotNumber != number || gotKey != key {
			t.Fatalf("key %d of call %d got the ID %x", key, number, id)
		}

		coin := func() bool { return dice.IntN(2) == 0 }
		value := wire.Value{Found: coin(), Packed: coin(), Written: coin(), Sought: coin(), Hint: coin(), Type: 1, Expires: someTimes(dice)[0], Bytes: []byte("455")}
		reply, got := &wire.Reply{ID: id, Past: someTimes(dice), Now: 2 * base, Restart: h.restart, Values: []wire.Value{value}}, new(wire.Reply)
		Spell(&wire.Usual{Answers: true, Frame: h.appendAnswer(h.append(nil), reply, new(stamp.Vector))}, func(_ keyspace.Shard, m wire.Message) { got = m.(*wire.Reply) })
		if !reflect.DeepEqual(got, reply) {
			t.Fatalf("%+v became %+v", reply, got)
		}
	}
}

func TestAnAnswerLeavesOutOnlyWhatItsTokenHas(t *testing.T) {
	dice, h := rand.New(rand.NewPCG(1, 2)), header{base: base}
	for range 5000 {
		want := token.Token{Cut: someTimes(dice)}
		want.Now = want.Cut.Max()
		got, reply := want, &wire.Reply{Past: someTimes(dice), Now: someTimes(dice)[0], Values: make([]wire.Value, 1)}
		Spell(&wire.Usual{Answers: true, Frame: h.appendAnswer(h.append(nil), reply, &want.Cut)}, func(_ keyspace.Shard, m wire.Message) {
			got.Saw(&m.(*wire.Reply).Past, m.(*wire.Reply).Now)
		})
		if want.Saw(&reply.Past, reply.Now); got != want {
			t.Fatalf("%+v gave %+v, and not %+v", reply, got, want)
		}
	}
}

func FuzzAFrameGivesOnlySoundTimes(f *testing.F) {
	h := header{base: base}
	asks := h.appendAsk(h.append(nil), &ask{manner: Snapshot | Loads, view: &view{stamp.Vector{base, 1}, base}, tokenCut: &stamp.Vector{base}}, []byte("fare"))
	answers := h.appendAnswer(h.append(nil), &wire.Reply{Past: stamp.Vector{base}, Values: []wire.Value{{Expires: base, Bytes: []byte("455")}}}, new(stamp.Vector))
	for _, frame := range [][]byte{asks, answers} {
		for i := range frame {
			damaged := append([]byte(nil), frame...)
			damaged[i] ^= 0xff
			f.Add(damaged)
			f.Add(frame[:i])
		}
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		check := func(_ keyspace.Shard, m wire.Message) {
			var times []stamp.Time
			switch m := m.(type) {
			case *wire.Request:
				times = append(append(m.Cut[:], m.Read.TokenCut[:]...), m.Now, m.Era, m.Restart, m.Read.Own.Before)
			case *wire.Reply:
				times = append(append(times, m.Past[:]...), m.Now, m.Restart, m.Values[0].Expires)
			}
			for _, at := range times {
				if at < 0 || at > stamp.Never {
					t.Fatalf("%+v", m)
				}
			}
		}
		Spell(&wire.Usual{Frame: frame}, check)
		Spell(&wire.Usual{Frame: frame, Answers: true}, check)
	})
}
