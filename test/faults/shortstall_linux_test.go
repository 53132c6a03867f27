package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

const shortStall = 45 * time.Millisecond

// awaitStop returns once every thread of a node has stopped.
func (r *rig) awaitStop(n node) {
	r.eventually(n.Name+" has stopped", func() bool {
		time.Sleep(3 * time.Millisecond)
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.PID))
		r.must(err)
		return !slices.ContainsFunc(threads, func(path string) bool {
			stat, err := os.ReadFile(path)
			return err == nil && !strings.Contains(string(stat), ") T ")
		})
	})
}

// sendInAStall returns the replies to commands that wait in a node for 45 ms. Meanwhile runs after 20.
func (r *rig) sendInAStall(n node, meanwhile func(), commands ...[]string) (replies []string) {
	c := r.connect(n)
	defer c.Close()
	r.insist(c, []string{"SET", "seat", "12A"})
	r.must(syscall.Kill(n.PID, syscall.SIGSTOP))
	r.awaitStop(n)
	r.must(c.Send(patience, commands...))
	time.AfterFunc(shortStall, func() { _ = syscall.Kill(n.PID, syscall.SIGCONT) })
	time.Sleep(20 * time.Millisecond)
	meanwhile()
	for range commands {
		reply, err := c.Replies.Read()
		r.must(err)
		replies = append(replies, string(reply.Text))
	}
	return replies
}

// trials runs the cases of a test of short stalls.
type trials struct {
	*rig
	// spoiltAt is when the nodes started, or one last stood still for much longer than a short stall.
	startedAt, spoiltAt time.Duration
}

// doubtsLast is longer than a node doubts the times of writes, after its start or a pause.
const doubtsLast = 2 * time.Second

func startTrials(t *testing.T) *trials {
	r := start(t, 1, 3)
	return &trials{r, r.now(), r.now()}
}

// try makes an attempt, which reports whether its steps came in time, and whether their replies were
// right. A busy machine may make the stall a pause, which refuses. Only then is the attempt made again,
// and for as long as the nodes are new, so that no case is judged only then.
func (r *trials) try(what string, attempt func() (inTime, right bool)) {
	r.t.Helper()
	stoodStill := func() (sum time.Duration) {
		for _, n := range r.file.Nodes {
			sum += r.status(n).Stalled.Duration()
		}
		return sum
	}
	r.eventually(what, func() bool {
		before, began := stoodStill(), r.now()
		inTime, right := attempt()
		if stoodStill()-before > shortStall*3/2 {
			r.spoiltAt = r.now()
		}
		calm := began-r.spoiltAt >= doubtsLast && r.stalled(span{began - doubtsLast, r.now()}) == 0
		if inTime && calm && !right {
			r.t.Errorf("on a calm machine, it is not so that %s", what)
		}
		return inTime && (right || calm) && began-r.startedAt >= doubtsLast
	})
}

// undated brings a session to the present, so that the writes behind it cannot be dated by their arrival.
var undated = []string{"EXPIRE", "seat", "900"}

func TestAWriteThatIsRefusedAfterAStallSparesThoseBehindIt(t *testing.T) {
	r := startTrials(t)
	stalled, other := r.file.Nodes[0], r.connect(r.file.Nodes[1])
	r.try("only the overtaken write is refused", func() (inTime, right bool) {
		began := r.now()
		replies := r.sendInAStall(stalled, func() {
			r.insist(other, []string{"SET", "fare", "455"})
			inTime = r.now()-began < shortStall
		}, undated, []string{"SET", "fare", "399"}, []string{"GET", "seat"}, []string{"SET", "tax", "20"})
		return inTime, strings.Contains(replies[1], "a key was written while this write waited") && replies[3] == "OK"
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
			}, undated, []string{"DEL", "hold"}, []string{"GET", "seat"}, late)
			return r.now()-began < readLimit && strings.Contains(replies[3], "a key was written while this write waited")
		})
	}
}

// commandsOf splits a pipeline at its semicolons.
func commandsOf(pipeline string) (commands [][]string) {
	for command := range strings.SplitSeq(pipeline, ";") {
		commands = append(commands, strings.Fields(command))
	}
	return commands
}

func TestPipelinesInAStallLoseToLaterWrites(t *testing.T) {
	r := startTrials(t)
	stalled, other := r.file.Nodes[0], r.connect(r.file.Nodes[1])
	clock := r.connect(stalled)
	for _, c := range []struct {
		sent, later, question, want string
		// A case with a knownRefusal should not be refused, and is expected to fail for that alone.
		mayBeRefused, knownRefusal bool
	}{
		{sent: "SET a 399", later: "SET a 455", question: "GET a", want: "$455"},
		{sent: "DEL b;DEL a", later: "SET a 455", question: "GET a", want: "$455", knownRefusal: true},
		{sent: "SET b 1;SET a 399;SET b 2", later: "SET a 455", question: "MGET a b", want: "*[$455 $2]"},
		{sent: "MSET a 399 b 1", later: "SET a 455", question: "MGET a b", want: "*[$455 $1]"},
		{sent: "EXPIRE a 900", later: "SET a 455", question: "TTL a", want: ":-1", knownRefusal: true},
		{sent: "DEL a;SET a 399", later: "DEL a", question: "EXISTS a", want: ":0", knownRefusal: true},
		{sent: "SET b 1;WP.SET a 399 new ID *", later: "SET a 455", question: "GET a", want: "$455"},
		{sent: "GET a;SET a 399", later: "SET a 455", question: "GET a", want: "$455", mayBeRefused: true},
		{sent: "EXPIRE b 900;DEL a;SET a 399", later: "DEL a", question: "EXISTS a", want: ":0", mayBeRefused: true},
		{sent: "EXPIRE b 900;WP.SET a 399 new ID *", later: "SET a 455", question: "GET a", want: "$455", mayBeRefused: true},
		{sent: "WP.SET a 1 new EX 900 ID *", later: "PERSIST a", question: "TTL a", want: ":-1", mayBeRefused: true},
		{sent: "SET a 1 EX 900", later: "MULTI;PERSIST a;PERSIST b;EXEC", question: "TTL a", want: ":-1", mayBeRefused: true},
		{sent: "EXPIRE seat 900;SET a 1 EX 900", later: "MULTI;PERSIST a;PERSIST b;EXEC", question: "TTL a", want: ":-1", mayBeRefused: true},
		{sent: "EXPIRE b 900;MSET a 1 b 1", later: "EXPIREAT a 9000000000", question: "EXPIRETIME a", want: ":9000000000", mayBeRefused: true},
	} {
		// A try counts if the later write ended in the stall.
		r.try(c.sent+" loses to "+c.later, func() (inTime, right bool) {
			r.insist(other, commandsOf("SET a 0 EX 5000;SET b 0 EX 5000")...)
			if !r.clocksAgree(clock, other) {
				return false, false
			}
			began := r.now()
			replies := r.sendInAStall(stalled, func() {
				later, err := pipeline(other, commandsOf(c.later))
				r.must(err)
				inTime = later[len(later)-1].Err() == nil && r.now()-began < shortStall
			}, commandsOf(c.sent)...)
			if got := r.say(other, c.question); inTime && got != c.want {
				t.Errorf("after %q and then %q, %s gave %s", c.sent, c.later, c.question, got)
			}
			if inTime && c.knownRefusal && strings.Contains(strings.Join(replies, " "), "a key was written while this write waited") {
				t.Logf("expected to fail, for a known issue: %q gave %q", c.sent, replies)
				return true, true
			}
			return inTime, c.mayBeRefused || !anyRefused(replies)
		})
	}
}

// clocksAgree reports whether two nodes' are within 3 ms, as they may not be just after a start on a busy machine.
func (r *rig) clocksAgree(a, b *rawresp.Conn) bool {
	var times []time.Time
	for _, c := range []*rawresp.Conn{a, b, a} {
		var seconds, micros int64
		_, err := fmt.Sscanf(r.say(c, "TIME"), "*[$%d $%d]", &seconds, &micros)
		r.must(err)
		times = append(times, time.Unix(seconds, micros*1000))
	}
	return max(times[1].Sub(times[0]), times[2].Sub(times[1])) < 3*time.Millisecond
}

func anyRefused(replies []string) bool {
	return strings.Contains(strings.Join(replies, " "), "TIMEOUT")
}

func TestAWriteInAStallBeatsThoseThatWereAcknowledgedBeforeIt(t *testing.T) {
	r := start(t, 1, 3)
	stalled := r.file.Nodes[0]
	c, other := r.connect(stalled), r.connect(r.file.Nodes[1])
	for try := range 20 {
		key, lead := fmt.Sprint("fare:", try), time.Duration(try/15)*100*time.Millisecond
		r.eventually("both writes are acknowledged", func() bool {
			r.must(syscall.Kill(stalled.PID, syscall.SIGSTOP))
			resumed := make(chan error, 1)
			time.AfterFunc(shortStall, func() { resumed <- syscall.Kill(stalled.PID, syscall.SIGCONT) })
			first, err := other.Do(patience, "WP.SET", key, "455", "new", "ID", fmt.Sprintf("%d-%016x", time.Now().Add(lead).UnixMicro(), try))
			r.must(err)
			second, err := c.Do(patience, "SET", key, "399")
			r.must(errors.Join(err, <-resumed))
			return first.Err() == nil && second.Err() == nil
		})
		if got := r.say(other, "GET "+key); got != "$399" {
			t.Errorf("after an ID that led by %v, the fare is %s", lead, got)
		}
	}
}

// A busy machine may make the stall a pause, so it is tried again.
func TestManyConnectionsWriteTheSameKeysInAStall(t *testing.T) {
	r := start(t, 1, 3)
	stalled, other := r.file.Nodes[0], r.connect(r.file.Nodes[1])
	write := strings.Fields("MSET fare 399 hold 12A tax 20 zone 3")
	var conns []*rawresp.Conn
	for range 100 {
		conns = append(conns, r.connect(stalled))
	}
	r.eventually("none is refused", func() bool {
		began, inTime := r.now(), false
		replies := r.sendInAStall(stalled, func() {
			for _, c := range conns {
				r.must(c.Send(patience, write))
			}
			time.Sleep(11 * time.Millisecond)
			inTime = r.now()-began < shortStall
			r.insist(other, write)
		}, write)
		for _, c := range conns {
			reply, err := c.Replies.Read()
			r.must(err)
			replies = append(replies, string(reply.Text))
		}
		return inTime && !slices.ContainsFunc(replies, func(reply string) bool { return reply != "OK" })
	})
}

func TestWritesSideBySideKeepTheirOrderBehindAYield(t *testing.T) {
	r := startTrials(t)
	stalled, other := r.file.Nodes[0], r.connect(r.file.Nodes[1])
	r.try("only the overtaken write is refused", func() (inTime, right bool) {
		began := r.now()
		replies := r.sendInAStall(stalled, func() {
			r.insist(other, []string{"SET", "fare", "455"})
			inTime = r.now()-began < shortStall
		}, commandsOf("EXPIRE seat 900;SET fare 399;WP.ATOMIC new ID * SET a 1 SET b 1 SET c 1 SET d 1;WP.SET a 2 new ID *;SET b 2")...)
		got, err := other.Do(patience, "MGET", "a", "b")
		if err != nil || got.Err() != nil || !strings.Contains(replies[1], "a key was written") || anyRefused(replies[2:]) {
			return inTime, false
		}
		if resptest.Text(got) != "*[$2 $2]" {
			t.Errorf("the keys hold %s", resptest.Text(got))
		}
		return inTime, true
	})
}

func TestAWriteInAStallLosesToNothingThatItsConnectionIsShown(t *testing.T) {
	r := start(t, 1, 3)
	stalled, other := r.file.Nodes[0], r.connect(r.file.Nodes[1])
	create := func() { r.say(other, "SET a 455") }
	r.eventually("late writes are dated", func() bool { return r.sendInAStall(stalled, create, commandsOf("SET a 1")...)[0] == "OK" })
	for sent, wrong := range map[string][2]string{
		"KEYS a*;DEL a":        {"GET a", "$455"},
		"DBSIZE;SET a 1":       {"GET a", "$455"},
		"WP.GET a new;SET a 1": {"GET a", "$455"},
		"DEL b;SET a 1":        {"GET a", "$455"},
		"DEL a":                {"GET a", "$455"},
		"EXPIRE a 900":         {"TTL a", ":-1"},
	} {
		r.eventually(sent+" meets a write from its stall", func() bool {
			r.say(other, "DEL a")
			inTime, began := false, r.now()
			replies := r.sendInAStall(stalled, func() {
				create()
				inTime = r.now()-began < shortStall
			}, commandsOf(sent)...)
			if inTime && !anyRefused(replies) && r.say(other, wrong[0]) == wrong[1] {
				t.Errorf("%q was acknowledged, and %s gives %s", sent, wrong[0], wrong[1])
			}
			return inTime
		})
	}
}
