package wire

import "testing"

func TestALossKeepsItsEpochBesideWhatItHides(t *testing.T) {
	for _, loss := range []Loss{{At: 9, Recovered: 5, Epoch: 1 << 51}, {At: 9, Recovered: 5, Epoch: 1 << 51, Hides: 7}} {
		var w Writer
		w.Put(0, &Meta{Marks: Marks{1: {Loss: loss}}})
		_, m, _, err := new(Reader).Next(w.Take())
		if meta, ok := m.(*Meta); !ok || meta.Marks[1].Loss != loss {
			t.Errorf("%+v came back as %+v: %v", loss, m, err)
		}
	}
}
