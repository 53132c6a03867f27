package wire

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

func TestAnEntryKeepsItsKindAndType(t *testing.T) {
	for valueType := range table.Types + 1 {
		for flags := range uint8(table.MaxFlags + 1) {
			sent := mvcc.Entry{Record: mvcc.Record{Flags: flags, Type: valueType, History: []byte{1}}}
			got, err := ReadEntry(mvcc.AppendRaw(nil, &sent))
			if known := valueType < table.Types; known != (err == nil) || known && (got.Flags != flags || got.Type != valueType) {
				t.Errorf("%+v is read as %+v, %v", sent.Record, got, err)
			}
		}
	}
}
