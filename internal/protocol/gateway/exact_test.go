package gateway

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

func TestReadsThatDifferOnACommitRecordMakeNoSnapshot(t *testing.T) {
	read := func(key string, found bool) []byte {
		l := look{basic: basic{new(Op)}, lookups: lookups{commits: []commitLookup{{key: []byte("other")}, {key: []byte(key), Value: wire.Value{Found: found}}}}}
		l.noteVerdicts()
		return l.Verdicts
	}
	all := Verdicts{}
	if !all.Agree(read("a", true)) || !all.Agree(read("b", false)) || !all.Agree(read("a", true)) || !all.Agree(nil) {
		t.Error("reads that agree are refused")
	}
	if all.Agree(read("a", false)) || all.Agree(read("b", true)) || all.Agree(read("c", true)[:9]) {
		t.Error("a read that differs, or is cut short, passes")
	}
}
