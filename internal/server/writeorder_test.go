package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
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
			// Each try has twice the reads, until the write has surely waited.
			for reads := 2000; ; reads *= 2 {
				c, began := r.dial(), time.Now()
				sent := make(chan struct{})
				go func() {
					defer close(sent)
					_, _ = c.Write([]byte(strings.Repeat("GETRANGE k 0 0\n", reads) + writes))
				}()
				for range reads / 2 {
					c.Reply()
				}
				other.Expect("SET fare 455", "+OK")
				firstHalf, wroteAt := time.Since(began), time.Now()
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
				if min(firstHalf, time.Since(wroteAt)) > 20*maxStall {
					t.Fatalf("after %v, the write got %s", time.Since(began), resptest.Text(reply))
				}
			}
		})
	}
}

func TestAPromptWriteOnABusyConnectionIsNotTakenForALateOne(t *testing.T) {
	r := start(t)
	other := r.dial()
	for _, underWay := range []int{100, 200, 400, 800} {
		c := r.dial()
		// Each reply makes room for another read, so the socket is never found empty.
		var sentAt []time.Time
		send := func(command string) {
			sentAt = append(sentAt, time.Now())
			_, _ = c.Write([]byte(command))
		}
		for range underWay {
			send("GETRANGE k 0 0\n")
		}
		var wroteAt time.Time
		for written := false; time.Since(sentAt[0]) < 5*maxStall; c.Reply() {
			send("GETRANGE k 0 0\n")
			if !written && time.Since(sentAt[0]) > 2*maxStall {
				other.Expect("SET fare 455", "+OK")
				written, wroteAt = true, time.Now()
			}
		}
		send("SET fare 399\n")
		for range underWay {
			c.Reply()
		}
		// The server cannot tell when it came among the reads just ahead of it.
		reply := resptest.Text(c.Reply())
		earliest := sentAt[max(len(sentAt)-3*underWay, 0)]
		if strings.Contains(reply, "a key was written") && earliest.Sub(wroteAt) > maxStall {
			t.Fatalf("%v after the other write, it got %s", earliest.Sub(wroteAt), reply)
		}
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
	c.noteStep([]*request{plain(node.Expire, []byte("absent"))}, 0)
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
