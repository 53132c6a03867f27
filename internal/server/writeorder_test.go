package server

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

func TestAWriteWithAnIDDoesNotLoseInSilenceToAPlainOneAheadOfIt(t *testing.T) {
	r := start(t)
	c := r.dial()
	id := fmt.Sprintf("%d-00112233445566ff", r.replicaSet.Hosts[0].Now()-stamp.Second)
	c.Expect("SET fare 399", "+OK")
	c.Expect("WP.SET fare 455 new ID "+id, "-BADID the ID is older than a plain write")
	c.Expect("WP.ATOMIC new ID "+id+" SET tax 20 DEL fare", "-BADID the ID is older than a plain write")
	c.Expect("WP.SET seat 12A new ID "+id, "$A")
	// On another connection the two are concurrent.
	r.dial().Expect("WP.SET fare 455 new ID "+id, "$A")
	c.Expect("MGET fare tax seat", "*[$399 _ $12A]")
}

func TestAWriteWithoutAnIDFollowsAPlainDeleteAheadOfIt(t *testing.T) {
	r := start(t)
	c := r.dial()
	// A fast clock lifts the delete above the clock of the node.
	c.Expect(fmt.Sprintf("WP.SET fare 399 new ID %d-00112233445566ff", r.replicaSet.Hosts[0].Now()+200*stamp.Millisecond), "$A")
	c.Expect("DEL fare", ":")
	c.Expect("WP.SET fare 455 new ID *", "$A")
	c.Expect("GET fare", "$455")
}

func TestAPlainWriteBehindSlowReadsUndoesNoLaterOne(t *testing.T) {
	r := start(t)
	for name, writes := range map[string]string{"alone": "SET fare 399\n", "in a run": "SET fare 399\nSET tax 20\n", "behind a write": "SET tax 20\nGET k\nSET fare 399\n"} {
		t.Run(name, func(t *testing.T) {
			other := r.dial()
			// Each try has twice the reads, until the write has surely waited. Each read takes a
			// round between replicas, and a slow machine only lengthens that.
			const quickestRead = 20 * time.Microsecond
			for reads := 2000; ; reads *= 2 {
				c := r.dial()
				sent := make(chan struct{})
				go func() {
					defer close(sent)
					_, _ = c.Write([]byte(strings.Repeat("GETRANGE k 0 0\n", reads) + writes))
				}()
				for range reads / 2 {
					c.Reply()
				}
				other.Expect("SET fare 455", "+OK")
				for range reads / 2 {
					c.Reply()
				}
				ahead, _, _ := strings.Cut(writes, "SET fare")
				for range strings.Count(ahead, "\n") {
					c.Reply()
				}
				reply := c.Reply()
				<-sent
				if resptest.Retryable(reply) && strings.Contains(resptest.Text(reply), "nothing was written") {
					other.Expect("GET fare", "$455")
					return
				}
				if time.Duration(reads/2)*quickestRead > 2*maxStall {
					t.Fatalf("behind %d reads, the write got %s", reads, resptest.Text(reply))
				}
			}
		})
	}
}

// Each piece of input arrives while the one before it is handled, so the socket is never found empty.
// The test says how long their reads take.
func TestAPromptWriteOnABusyConnectionIsNotTakenForALateOne(t *testing.T) {
	l := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	client := testutil.Must(net.Dial("tcp", l.Addr().String()))
	defer client.Close()
	c := &plainSession{pipeline: &pipeline{sock: socket.New(testutil.Must(l.Accept())), host: start(t).replicaSet.Hosts[0]}}
	defer c.sock.Abort()
	send := func() { testutil.Must(client.Write([]byte("GET k\nSET fare 399\n"))) }
	lateAfter := func(reads time.Duration) bool {
		c.noteStep([]*request{plain(gateway.Get, []byte("k"))}, reads)
		write := plain(gateway.Set, []byte("fare"))
		c.describeWait(write)
		return write.Queued != 0
	}

	send()
	pieces := 0
	err := c.sock.Serve(func(data []byte) (int, error) {
		c.beginQueue(len(data))
		// The write may have come as the last piece's reads began.
		if lateAfter(maxStall / 2) {
			return 0, fmt.Errorf("the write of piece %d counts as late", pieces)
		}
		if pieces++; pieces == 20 {
			if !lateAfter(time.Millisecond) {
				t.Error("a write that may have waited for over maxStall counts as prompt")
			}
			return 0, errQuit
		}
		send()
		testutil.Eventually(t, "more has arrived", func() bool { return c.sock.Unread() > 0 })
		c.endQueue(len(data))
		return len(data), nil
	})
	if !errors.Is(err, errQuit) {
		t.Error(err)
	}
}

func TestAConnectionsOwnWritesAmongSlowReadsAreNotRefused(t *testing.T) {
	c := start(t).dial()
	const rounds, reads = 6, 500
	go func() {
		_, _ = c.Write([]byte(strings.Repeat(strings.Repeat("GETRANGE k 0 0\n", reads)+"SET fare 399\n", rounds)))
	}()
	for range rounds * (reads + 1) {
		if reply := resptest.Text(c.Reply()); strings.Contains(reply, "a key was written") {
			t.Fatal(reply)
		}
	}
}

func TestAnExpiryThatChangedNothingIsNoWriteOfTheConnections(t *testing.T) {
	c := &plainSession{pipeline: new(pipeline)}
	c.order.own, c.arrival.gap.before = []stamp.Time{7}, 7
	c.noteStep([]*request{plain(gateway.Expire, []byte("absent"))}, 0)
	if len(c.order.own) != 1 || c.arrival.gap.before != 7 {
		t.Errorf("its writes are at %v, and the first after a pause at %v", c.order.own, c.arrival.gap.before)
	}
}

func TestAResentWriteIsANewOneUnlessItHasAnID(t *testing.T) {
	r := start(t)
	withID := fmt.Sprintf("WP.SET fare 399 new ID %d-00112233445566ff", r.replicaSet.Hosts[0].Now())
	for _, c := range []struct{ write, reply, fare string }{{withID, "$A", "$455"}, {"SET fare 399", "+OK", "$399"}} {
		r.dial().Expect(c.write, c.reply)
		r.dial().Expect("SET fare 455", "+OK")
		r.dial().Expect(c.write, c.reply)
		r.dial().Expect("GET fare", c.fare)
	}
}
