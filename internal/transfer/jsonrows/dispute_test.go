package jsonrows

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/transfer"
)

func TestAnExportKeepsADisputeUnderItsChecksum(t *testing.T) {
	var file strings.Builder
	w := NewWriter(&file)
	if w.Write(&transfer.Row{Key: "fare", Value: []byte("480"), Kind: transfer.Disputed}) != nil || w.Finish() != nil {
		t.Fatal("the export was not written")
	}
	for text, sound := range map[string]bool{file.String(): true, strings.Replace(file.String(), `"disputed":true,`, "", 1): false} {
		for row, err := range ReadExport(strings.NewReader(text)) {
			if (row.Kind == transfer.Disputed) != sound || (err == nil) != sound {
				t.Errorf("%s gave %+v, %v", text, row, err)
			}
		}
	}
}
