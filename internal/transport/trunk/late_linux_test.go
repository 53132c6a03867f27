package trunk

import (
	"net"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// The peer's system takes the ping, and its program never reads it.
func TestATrunkDoesNotStallForAPeerThatIsOnlyBehind(t *testing.T) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	c := socket.New(testutil.Must(net.Dial("tcp", listener.Addr().String())))
	defer c.Abort()
	e := &end{t: t}
	trunk := NewGroup(100, 1<<30).Add(e, e, false)
	begin(c, nil)
	trunk.beginSession(1)
	trunk.path.heardAt = 0
	trunk.ping(trunk.addLane(c, 0), 0)
	c.Flush()
	testutil.Eventually(t, "TCP has delivered it", func() bool { return trunk.delivered(time.Second) })
	if trunk.overdue(giveUpAfter) {
		t.Error("it stalls")
	}
	if !trunk.overdue(giveUpAfter + tickEvery) {
		t.Error("it would wait for ever behind a proxy")
	}
	if trunk.path.heardAt = time.Second; !trunk.overdue(time.Second) {
		t.Error("it waits for a peer that speaks on another lane")
	}
}
