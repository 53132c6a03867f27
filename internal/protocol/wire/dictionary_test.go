package wire

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

func TestADictionaryGoesOnceAheadOfItsValues(t *testing.T) {
	sender := pack.New(pack.Config{})
	var value []byte
	for n := range 300 {
		value = fmt.Appendf(nil, `{"bookingReference":%d,"cabinClass":"economy","checkedBaggage":%d,"mealPreference":"none"}`, n*7919, n%3)
		sender.Sample(uint64(n), value, 0, 1)
	}
	record := mvcc.Record{Value: sender.Pack(value, 0), Packed: true}
	run := RunOf(0, 1, &mvcc.Entry{Seq: 1, Key: []byte("k"), Record: record})
	var plain Writer
	var frozen Frozen
	frozen.Freeze(&Logged{Run: run})
	plain.Put(0, &frozen)
	_, reread, _, err := new(Reader).Next(plain.Take())
	testutil.NoError(t, err)

	commit := KeyRecord{Key: mvcc.Mark{}.CommitKey()}
	commit.Value = PackChanges([]Change{{Key: []byte("a"), Delete: true}, {Key: []byte("b"), Value: value, Packed: record.Value}})
	excerpt := testutil.Must(DecodeChanges(ExcerptChanges(commit.Value, [][]byte{[]byte("b")}, 0, sender)))
	if len(commit.Value) >= len(value) || !bytes.Equal(excerpt[0].Value, value) || excerpt[0].Packed != nil {
		t.Errorf("a commit record of %d bytes gave %+v", len(commit.Value), excerpt)
	}

	var w Writer
	for _, m := range []Message{
		&State{Records: []KeyRecord{commit}},
		&Logged{Run: run}, &frozen, reread, &State{Records: []KeyRecord{{Record: record}}},
		&UsualWrite{Packed: true, Value: record.Value},
		&Request{Verb: Write, Keys: [][]byte{nil}, Write: WriteArgs{Record: record}}, &Reply{Values: []Value{{Found: true, Packed: true, Bytes: record.Value}}},
	} {
		w.Begin(sender)
		w.Put(0, &Cleared{})
		w.Put(0, m)
		second := w.Len()
		w.Put(0, m)
		batch, r := w.Take(), Reader{Packer: pack.New(pack.Config{})}
		if _, _, _, err := r.Next(batch[second:]); !errors.Is(err, ErrMalformed) {
			t.Errorf("%T without its dictionary: %v", m, err)
		}
		var got []kind
		for len(batch) > 0 {
			_, m, rest, err := r.Next(batch)
			testutil.NoError(t, err)
			got, batch = append(got, m.kind()), rest
		}
		expanded, _ := r.Packer.Expand(new([]byte), record.Value)
		if !slices.Equal(got, []kind{kindCleared, kindDictionary, m.kind(), m.kind()}) || !bytes.Equal(expanded, value) {
			t.Errorf("%T: frames of kinds %v gave %q", m, got, expanded)
		}
	}
}

func TestDamagedDictionariesAndOversizedValuesAreMalformed(t *testing.T) {
	oversized := append(make([]byte, 6), 0xff, 0xff, 0x7f)
	for _, m := range []Message{
		&Dictionary{}, &Dictionary{bytes.Repeat([]byte{0xff}, 100)}, &Dictionary{make([]byte, pack.MaxDictionaryBytes+1)},
		&State{Records: []KeyRecord{{Record: mvcc.Record{Packed: true}}}},
		&Reply{Values: []Value{{Found: true, Packed: true, Bytes: oversized}}},
	} {
		var w Writer
		w.Put(0, m)
		if _, _, _, err := (&Reader{Packer: pack.New(pack.Config{})}).Next(w.Take()); !errors.Is(err, ErrMalformed) {
			t.Errorf("%T: got %v", m, err)
		}
	}
}
