package wire

import (
	"bytes"
	"testing"
)

func TestBatchesAreCutBetweenFramesButNotBeforeAMeta(t *testing.T) {
	const maxBytes, valueBytes = 1000, 300
	var w Writer
	for i := range 100 {
		record := KeyRecord{Key: []byte("fare")}
		record.Value = make([]byte, valueBytes)
		w.Put(0, &State{Records: []KeyRecord{record}})
		if i%3 == 0 {
			w.Put(0, &Meta{})
		}
	}
	all := w.Take()
	var joined []byte
	for rest := all; len(rest) > 0; {
		var batch []byte
		batch, rest = CutBatch(rest, maxBytes)
		k, _, err := header(batch)
		if err != nil || k == kindMeta || len(batch) > 2*maxBytes {
			t.Fatalf("a batch of %d bytes starts with kind %d: %v", len(batch), k, err)
		}
		joined = append(joined, batch...)
	}
	if !bytes.Equal(joined, all) {
		t.Error("the batches are not the frames")
	}
}
