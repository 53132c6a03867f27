package faults

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// sendInAStall returns the replies to commands that wait in a node for 45 ms. Meanwhile runs after 20.
func (r *rig) sendInAStall(n node, meanwhile func(), commands ...[]string) (replies []string) {
	c := r.connect(n)
	defer c.Close()
	r.insist(c, []string{"SET", "seat", "12A"})
	r.must(syscall.Kill(n.PID, syscall.SIGSTOP))
	time.Sleep(3 * time.Millisecond)
	r.must(c.Send(patience, commands...))
	time.AfterFunc(45*time.Millisecond, func() { _ = syscall.Kill(n.PID, syscall.SIGCONT) })
	time.Sleep(20 * time.Millisecond)
	meanwhile()
	for range commands {
		reply, err := c.Replies.Read()
		r.must(err)
		replies = append(replies, string(reply.Text))
	}
	return replies
}

// A busy machine may stretch the stall into a pause, which refuses both writes. So it is tried again.
func TestAWriteThatIsRefusedAfterAStallSparesThoseBehindIt(t *testing.T) {
	r := start(t, 1, 3)
	stalled, other := r.file.Nodes[0], r.connect(r.file.Nodes[1])
	r.eventually("only the overtaken write is refused", func() bool {
		replies := r.sendInAStall(stalled, func() { r.insist(other, []string{"SET", "fare", "455"}) },
			[]string{"SET", "fare", "399"}, []string{"GET", "seat"}, []string{"SET", "tax", "20"})
		return strings.Contains(replies[0], "a key was written while this write waited") && replies[2] == "OK"
	})
}

func TestAWriteBehindOneThatYieldsUndoesNothing(t *testing.T) {
	r := start(t, 1, 3)
	stalled, other := r.file.Nodes[0], r.connect(r.file.Nodes[1])
	for _, late := range [][]string{{"SET", "fare", "399"}, {"WP.SET", "fare", "399", "new", "ID", "*"}} {
		r.eventually(late[0]+" is refused within the shortest timeout", func() bool {
			began := r.now()
			replies := r.sendInAStall(stalled, func() {
				r.insist(other, []string{"SET", "hold", "12A"})
				time.Sleep(began + 60*time.Millisecond - r.now())
				r.insist(other, []string{"MSET", "fare", "455", "hold", "12B"})
			}, []string{"DEL", "hold"}, []string{"GET", "seat"}, late)
			return r.now()-began < readLimit && strings.Contains(replies[2], "a key was written while this write waited")
		})
	}
}
