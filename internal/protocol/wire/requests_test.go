package wire

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func roundTripOf(m Message) (Message, error) {
	var w Writer
	w.Put(0, m)
	_, got, _, err := new(Reader).Next(w.Take())
	return got, err
}

func TestARequestWithoutAVerbIsMalformed(t *testing.T) {
	if _, err := roundTripOf(&Request{Keys: [][]byte{[]byte("fare")}}); !errors.Is(err, ErrMalformed) {
		t.Errorf("got %v", err)
	}
}

func TestACountMayAskAboutAllTime(t *testing.T) {
	got, err := roundTripOf(&Request{Verb: Count, Now: stamp.Second, OpenUpTo: stamp.Never})
	if err != nil || got.(*Request).OpenUpTo != stamp.Never {
		t.Errorf("got %+v, %v", got, err)
	}
}

// A Reader uses one Reply again and again.
func TestAFindingBelongsToOneReply(t *testing.T) {
	var w Writer
	var r Reader
	for _, want := range []Finding{{Position: 1, Count: 2, Era: 3, Ceiling: stamp.Never, Region: 5}, {}} {
		w.Put(0, &Reply{Finding: want})
		if _, got, _, err := r.Next(w.Take()); err != nil || got.(*Reply).Finding != want {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}
