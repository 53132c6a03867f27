package wire

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// These bytes are on users' disks. A change of them needs a new image.format, and a conversion.
func TestAnImagesFramesKeepTheirBytes(t *testing.T) {
	const want = "1c070002000000010824070047000000ac0202000001a000000000010000000000000002000000000000006b706c61696e000001200000a0ff030000000000000004000000000000006876050000000000000001000206"
	m := &Settled{Keys: 300, Records: []KeyRecord{
		{[]byte("k"), mvcc.Record{Version: stamp.Version{Time: 1, Rand: 2}, Value: []byte("plain")}},
		{[]byte("h"), mvcc.Record{Version: stamp.Version{Time: 3, Rand: 4}, Expires: 5, Flags: mvcc.Filled, Type: table.Hash, Value: []byte("v"), History: []byte{6}}},
	}}
	var w Writer
	w.Put(7, &Dictionary{Content: []byte{8}})
	start := w.Len()
	w.Put(7, m)
	frames := w.Take()
	if got := hex.EncodeToString(frames); got != want {
		t.Errorf("got %s", got)
	}
	if _, got, _, err := new(Reader).Next(frames[start:]); err != nil || !reflect.DeepEqual(got, m) {
		t.Errorf("it reads back as %+v, with %v", got, err)
	}
}
