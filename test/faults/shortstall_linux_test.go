package faults

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// A busy machine may stretch the stall into a pause, which refuses both writes. So it is tried again.
func TestAWriteThatIsRefusedAfterAStallSparesThoseBehindIt(t *testing.T) {
	r := start(t, 1, 3)
	stalled, other := r.file.Nodes[0], r.connect(r.file.Nodes[1])
	r.eventually("only the overtaken write is refused", func() bool {
		c := r.connect(stalled)
		defer c.Close()
		r.insist(c, []string{"SET", "seat", "12A"})
		r.must(syscall.Kill(stalled.PID, syscall.SIGSTOP))
		time.Sleep(3 * time.Millisecond)
		r.must(c.Send(patience, []string{"SET", "fare", "399"}, []string{"GET", "seat"}, []string{"SET", "tax", "20"}))
		time.AfterFunc(45*time.Millisecond, func() { _ = syscall.Kill(stalled.PID, syscall.SIGCONT) })
		time.Sleep(20 * time.Millisecond)
		r.insist(other, []string{"SET", "fare", "455"})
		var replies [3]string
		for i := range replies {
			reply, err := c.Replies.Read()
			r.must(err)
			replies[i] = string(reply.Text)
		}
		return strings.Contains(replies[0], "a key was written while this write waited") && replies[2] == "OK"
	})
}
