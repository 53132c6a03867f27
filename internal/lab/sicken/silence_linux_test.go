package sicken_test

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/sicken"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestSilenceSparesNewConnections(t *testing.T) {
	l := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	// connect returns a function that sends a byte, and waits so long for it.
	connect := func() func(time.Duration) error {
		client := testutil.Must(net.Dial("tcp", l.Addr().String()))
		server := testutil.Must(l.Accept())
		t.Cleanup(func() { client.Close(); server.Close() })
		return func(wait time.Duration) error {
			_, err := client.Write([]byte{1})
			testutil.NoError(t, errors.Join(err, server.SetReadDeadline(time.Now().Add(wait))))
			_, err = server.Read(make([]byte, 1))
			return err
		}
	}
	old := connect()
	testutil.NoError(t, old(time.Minute))
	if err := sicken.Silence(os.Getpid(), l.Addr().String()); errors.Is(err, os.ErrPermission) {
		t.Skipf("this system forbids it: %v", err)
	} else {
		testutil.NoError(t, err)
	}
	if err := old(100 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the old connection gave %v", err)
	}
	testutil.NoError(t, connect()(time.Minute))
}
