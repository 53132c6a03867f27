package client_test

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/keyspace"
	"github.com/waypoint-cache/waypoint/internal/resp"
)

// placeOn has the region answer with a map of equal ranges, each held by some addresses.
func (f *fakeRegion) placeOn(groups ...string) {
	out, size := resp.AppendArray(nil, len(groups)), int64(keyspace.Slots/len(groups))
	for i, group := range groups {
		out = resp.AppendInt(resp.AppendInt(resp.AppendArray(out, 5), int64(i)*size), int64(i+1)*size-1)
		for addr := range strings.FieldsSeq(group) {
			host, port, _ := net.SplitHostPort(addr)
			number, _ := strconv.ParseInt(port, 10, 64)
			out = resp.AppendInt(resp.AppendBulk(resp.AppendArray(out, 2), host), number)
		}
	}
	f.answerWith(func(r request) string {
		if r.words[0] == "CLUSTER" {
			return string(out)
		}
		return ""
	})
}

// keyIn returns a key of the ith of so many equal ranges.
func keyIn(i, ranges int) string {
	for n := 0; ; n++ {
		if key := fmt.Sprint("fare:", n); keyspace.Slot([]byte(key))/(keyspace.Slots/ranges) == i {
			return key
		}
	}
}

func TestTheNodesOfTheNearestMachineDivideTheReplicaSets(t *testing.T) {
	spread := []string{"b:1 a:1 c:1", "a:2 c:2 d:1", "b:2 c:3 d:2", "d:2 b:2 c:3", "b:3 c:4 d:3", "c:4 d:3 b:3", "d:1 a:2 c:2", "a:1 b:1 c:1"}
	for name, c := range map[string]struct {
		groups        []string
		nearest, want string
	}{
		"from one node":           {spread, "a:1", "a:1 a:2 a:1 a:1 a:2 a:2 a:2 a:1"},
		"from its neighbour":      {spread, "a:2", "a:1 a:2 a:1 a:1 a:2 a:2 a:2 a:1"},
		"alone on its machine":    {[]string{"a:1 b:1 c:1", "d:1 e:1 f:1"}, "a:1", "a:1 a:1"},
		"a region on one machine": {[]string{"a:1 a:2 a:3", "a:4 a:5 a:6"}, "a:2", "a:2 a:2"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newRegion(t)
				f.placeOn(c.groups...)
				cache, ctx := f.dial(t, client.Options{Addrs: []string{c.nearest}})
				var got []string
				for i := range c.groups {
					must(t, get(ctx, cache, keyIn(i, len(c.groups)))())
					got = append(got, lastRead(f).addr)
				}
				if strings.Join(got, " ") != c.want {
					t.Errorf("the groups' keys went to %v, want %s", got, c.want)
				}
				// A neighbour that stops costs only time.
				defer f.pause(got[1])()
				must(t, get(ctx, cache, keyIn(1, len(c.groups)))())
			})
		})
	}
}
