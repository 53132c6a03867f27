package decider

import (
	"strconv"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A blind value may be larger than any that a command makes, and a change of TTL repeats it.
func TestDecisionsOfLargeValuesFitTheirRecords(t *testing.T) {
	g := newGroup(1)
	cases := []struct {
		bytes   int
		command []string
		want    resp.Kind
	}{
		{100 << 10, []string{"EXPIRE", "100"}, resp.Int},
		{keyspace.MaxValueBytes, []string{"EXPIRE", "100"}, resp.Error},
		{keycmd.MaxValueBytes, []string{"GETEX", "EX", "100"}, resp.Bulk},
		{keycmd.MaxReplyBytes - 100, []string{"GETEX", "EX", "100"}, resp.Error},
	}
	got := make([]resp.Kind, len(cases))
	for i, c := range cases {
		key := strconv.Itoa(i)
		for _, m := range g.members {
			m.admit(&mvcc.Entry{Key: []byte(key), Record: mvcc.Record{Version: stamp.Version{Time: 5}, Value: make([]byte, c.bytes)}})
		}
		g.members[0].Take(0, g.request(key, keycmd.Command(c.command...), func(reply keycmd.Reply) { got[i] = reply.Value().Kind }))
	}
	for range 1000 {
		g.step()
	}
	for i, c := range cases {
		if got[i] != c.want {
			t.Errorf("%v of %d bytes got %q", c.command, c.bytes, got[i])
		}
	}
	for _, e := range g.members[0].log {
		if len(e.Value) > keyspace.MaxRecordBytes {
			t.Errorf("a record has %d bytes", len(e.Value))
		}
	}
}
