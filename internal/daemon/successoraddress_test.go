package daemon

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestTheCheckTriesTheJournal(t *testing.T) {
	cfg := baseConfig(t)
	testutil.NoError(t, os.MkdirAll(filepath.Join(cfg.Dir, "journal", "journal.manifest"), 0o700))
	if _, err := Check(cfg); err == nil || !strings.Contains(err.Error(), "journal.manifest") {
		t.Errorf("a manifest that cannot be read gave %v", err)
	}
}

func TestARestartCallsTheAddressesThatWouldChange(t *testing.T) {
	// Nothing can listen on port 0, and so no other test will.
	const dead = "127.0.0.1:0"
	own := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer own.Close()
	_, port, _ := net.SplitHostPort(own.Addr().String())
	d := &daemon{cfg: baseConfig(t), peers: endpoint{port: port}}
	d.cfg.PeerListen, d.cfg.Join = own.Addr().String(), []string{dead}
	for i, c := range []struct {
		change func(*Summary)
		want   string
	}{
		{func(*Summary) {}, "<nil>"},
		{func(s *Summary) { s.Advertised[1] = "localhost:" + port }, "<nil>"},
		{func(s *Summary) { s.Listen[1] = "localhost:" + port }, "<nil>"},
		{func(s *Summary) { s.Advertised[1] = dead }, "would advertise " + dead + " for --peer-listen"},
		{func(s *Summary) { s.Advertised[2] = dead }, "would advertise " + dead + " for --http-listen"},
		{func(s *Summary) { s.Advertised[0] = own.Addr().String() }, "that is the address of --peer-listen"},
		{func(s *Summary) { s.Advertised[2] = "localhost:" + port }, "that is the address of --peer-listen"},
		{func(s *Summary) { s.Join = []string{dead, own.Addr().String()} }, "<nil>"},
		{func(s *Summary) { s.Join = []string{dead, dead} }, "--join: no address answers"},
	} {
		next := testutil.Must(Check(func() Config { cfg := d.cfg; cfg.Join = nil; return cfg }()))
		next.Join = d.cfg.Join
		c.change(&next)
		err := d.checkPorts(t.Context(), &next)
		if err == nil {
			err = d.checkJoin(t.Context(), &next)
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("case %d: got %v; want %s", i, err, c.want)
		}
	}
}

func TestOnlyAnAddressForClientsMayBeAnothersForClients(t *testing.T) {
	const addr = "10.0.0.7:7379"
	d, m := &daemon{cfg: baseConfig(t)}, new(topology.Map)
	m.Regions[0] = &topology.Region{Nodes: []topology.Node{{Name: "other", Addr: addr}}}
	if d.memberAt(m, addr, true) != "" || d.memberAt(m, addr, false) != "other" {
		t.Error("the address was misjudged")
	}
}
