package observe

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

func unjoined() *Observer {
	return New(Source{
		Status: func() node.Status { return node.Status{} },
		Map:    func() *topology.Map { return nil },
		Links:  func() []link.Status { return nil },
	})
}

func TestHotKeyStandsOutOfManyAndFades(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := unjoined()
		for i := range 100_000 {
			m := o.Meter() // a connection for every few commands
			m.Key([]byte("hot\xff"))
			for j := range 4 {
				m.Key(strconv.AppendInt(nil, int64(4*i+j), 10))
			}
			m.Close()
		}
		time.Sleep(hotWindow)
		hot := o.report().HotKeys
		if len(hot) != 1 || hot[0].Key != `"hot\xff"` || hot[0].PerSecond < 16_000 || hot[0].PerSecond > 24_000 {
			t.Errorf("got %v, want one key at about 20,000 a second", hot)
		}
		for labels, want := range map[bool]string{false: `{rank="1"}`, true: `{key="\"hot\\xff\""}`} {
			o.source.HotKeyLabels = labels
			mux, reply := http.NewServeMux(), httptest.NewRecorder()
			o.Mount(mux)
			mux.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/metrics", nil))
			got := regexp.MustCompile(`(?m)^waypoint_hot_key_commands_per_second(\S*)`).FindAllStringSubmatch(reply.Body.String(), -1)
			if len(got) != 1 || got[0][1] != want {
				t.Errorf("got %q; want one series, with %s", got, want)
			}
		}
		time.Sleep(hotWindow)
		if hot := o.report().HotKeys; len(hot) != 0 {
			t.Errorf("%v stays hot while idle", hot)
		}
	})
}

func TestTokenSizesOutlastTheirConnection(t *testing.T) {
	o := unjoined()
	closed, open := o.Meter(), o.Meter()
	closed.Token(171)
	closed.Close()
	open.Token(40)
	err := testutil.GatherAndCompare(o.registry, strings.NewReader(`
# HELP waypoint_clients Open client connections.
# TYPE waypoint_clients gauge
waypoint_clients 1
# HELP waypoint_largest_token_bytes The largest token since the node started.
# TYPE waypoint_largest_token_bytes gauge
waypoint_largest_token_bytes 128
`), "waypoint_clients", "waypoint_largest_token_bytes")
	if err != nil {
		t.Error(err)
	}
	if sizes, _ := o.readMeters(); sizes.counts[1].Load() != 1 || sizes.counts[7].Load() != 1 {
		t.Error("30 and 128 bytes are not in the buckets up to 32 and up to 128")
	}
}

func BenchmarkMeter(b *testing.B) {
	m, key := unjoined().Meter(), []byte("fare:00000000")
	for i := 0; b.Loop(); i++ {
		key[5], key[6], key[7] = byte(i), byte(i>>8), byte(i>>16)
		m.Key(key)
		m.Token(80)
	}
}
