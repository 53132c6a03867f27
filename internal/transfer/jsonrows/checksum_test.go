package jsonrows

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transfer"
)

func TestNoFlippedBitChangesARowOrGoesWithoutOne(t *testing.T) {
	rows := []transfer.Row{
		{Key: "hold", Value: []byte("12A"), Expires: time.UnixMilli(1799236800000)},
		{Key: "\xff", Value: []byte("\xfe\x00")},
	}
	var file bytes.Buffer
	w := NewWriter(&file)
	if err := errors.Join(w.Write(&rows[0]), w.Write(&rows[1]), w.Finish()); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * file.Len() {
		damaged := bytes.Clone(file.Bytes())
		damaged[bit/8] ^= 1 << (bit % 8)
		read, failed := 0, false
		for row, err := range ReadExport(bytes.NewReader(damaged)) {
			if failed = err != nil; failed {
				break
			}
			if !reflect.DeepEqual(row, rows[read]) {
				t.Errorf("%q gave %+v", damaged, row)
			}
			read++
		}
		if !failed && read != len(rows) {
			t.Errorf("%q gave %d rows, and no error", damaged, read)
		}
	}
}
