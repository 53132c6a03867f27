package server

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

func TestNoCommandPanicsAStartingNode(t *testing.T) {
	r := startBare(t, 1000)
	for name := range commands {
		c := r.dial()
		for _, args := range []string{"", " k", " 3", " LIST", " INFO", " GET", " LEN", " DOCS", " everything", " SETINFO LIB-NAME node-redis", " GETKEYS GET k"} {
			c.Send(name + args + "\n")
		}
		c.Send("QUIT\n")
		if _, err := io.Copy(io.Discard, c.Conn.Conn); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if got := resptest.Text(r.dial().Do("INFO")); !strings.Contains(got, "loading:1") {
		t.Errorf("INFO gave %s", got)
	}
}

// piped connects a client to a Server with no node, in a synctest bubble.
func piped(t *testing.T, users func() access.Users) (*Server, net.Conn) {
	s := &Server{abandon: make(chan struct{}), conns: map[*conn]struct{}{}, cfg: Config{MaxClients: 1, Users: users, Log: slog.New(slog.DiscardHandler)}}
	go s.watch()
	near, far := net.Pipe()
	t.Cleanup(func() {
		close(s.abandon)
		near.Close()
		s.running.Wait()
	})
	s.admit(far, 1)
	return s, near
}

// slowCommand adds a command that takes so long, and returns how often it has run.
func slowCommand(t *testing.T, takes time.Duration) *atomic.Int32 {
	ran := new(atomic.Int32)
	commands["slow"] = &command{name: "slow", arity: 1, flags: noNode, allows: anyone, run: func(c *conn, _ [][]byte) error {
		ran.Add(1)
		time.Sleep(takes)
		return c.ok(nil)
	}}
	t.Cleanup(func() { delete(commands, "slow") })
	return ran
}

func TestARemovedUsersInputRunsNoFurther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ran := slowCommand(t, watchEvery/10)
		var users atomic.Pointer[access.Users]
		users.Store(&access.Users{"ann": {User: &access.User{Name: "ann", ID: "1"}, Passwords: access.Passwords{}.With("secret")}})
		s, near := piped(t, func() access.Users { return *users.Load() })
		go s.followUsers()
		c := resptest.Wrap(t, near)
		c.Expect("AUTH ann secret", "+OK")
		c.Send(strings.Repeat("SLOW\n", 200))
		users.Store(&access.Users{})
		time.Sleep(2 * watchEvery)
		before := ran.Load()
		time.Sleep(30 * watchEvery)
		if after := ran.Load(); before == 0 || after != before {
			t.Errorf("%d commands ran within 2 s of the removal, and %d later", before, after-before)
		}
	})
}

func TestTheNodesOwnWorkIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowCommand(t, 2*stallAfter)
		_, near := piped(t, nil)
		c := resptest.Wrap(t, near)
		c.Send("SL")
		c.Send("OW\n")
		_ = near.SetDeadline(time.Time{})
		if v, err := c.Replies.Read(); err != nil || resptest.Text(v) != "+OK" {
			t.Errorf("got %s, %v", resptest.Text(v), err)
		}
	})
}

func TestARefusedGetFailsAlone(t *testing.T) {
	c := start(t).dial()
	c.Expect("MSET a 1 b 2", "+OK")
	get := func(key string) string { return string(resp.AppendCommand(nil, "GET", key)) }
	for {
		c.Send(get("a") + get("\x00\xffwaypoint\x00x") + get("b"))
		a, reserved, b := resptest.Text(c.Reply()), resptest.Text(c.Reply()), resptest.Text(c.Reply())
		if ranOutOfTime(a + " " + b) {
			continue
		}
		if a != "$1" || !strings.HasPrefix(reserved, "-ERR") || b != "$2" {
			t.Errorf("got %s, %s and %s", a, reserved, b)
		}
		return
	}
}

func TestNodeRedisMeetsEachNodeInOneRole(t *testing.T) {
	c := start(t).dial()
	c.Expect("CLIENT SETINFO LIB-NAME node-redis", "+OK")
	ranges := c.Do("CLUSTER", "SLOTS").Elems
	if len(ranges) != 3 || len(ranges[0].Elems) != 3 {
		t.Errorf("got %d ranges, such as %s", len(ranges), resptest.Text(ranges[0]))
	}
}

func TestIdleConnectionsKeepNoLargeBuffers(t *testing.T) {
	const connections, keys, mostEach = 50, 4000, 64 << 10
	r := start(t)
	mget := "MGET"
	for i := range keys {
		mget += fmt.Sprint(" k", i)
	}
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // pools empty in two
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	var pool []*resptest.Conn
	for range connections {
		pool = append(pool, r.dial())
	}
	pool[0].Expect(mget, "*[_ _")
	before := heap()
	for _, c := range pool {
		c.Expect(mget, "*[_ _")
	}
	hosttest.Eventually(t, "the connections keep little", func() bool { return heap()-before < connections*mostEach })
}

func TestLargeRepliesOfKeysAndGetExWaitForRoom(t *testing.T) {
	r := start(t)
	c := r.dial()
	for i := range 100 {
		c.Expect(fmt.Sprintf("SET %04000d v", i), "+OK")
	}
	c.Expect("SET page "+strings.Repeat("v", 2*smallBytes), "+OK")
	for _, command := range []string{"KEYS *", "SCAN 0 COUNT 1000", "GETEX page EX 100"} {
		const all = 1 << 30
		hosttest.Eventually(t, command+" waits", func() bool {
			r.unread.release(-all)
			answered := make(chan struct{})
			go func() {
				defer close(answered)
				c.Send(command + "\n")
				_, _ = c.Replies.Read() // the next command shows a failure
			}()
			defer func() {
				r.unread.release(all)
				<-answered
			}()
			for r.unread.waiting.Load() == 0 {
				select {
				case <-answered:
					return false
				case <-time.After(time.Millisecond):
				}
			}
			return true
		})
		hosttest.Eventually(t, "the room is given back", func() bool { return r.unread.Load() == 0 })
	}
}

func TestASmallNodeTakesFewerClients(t *testing.T) {
	s := &Server{cfg: Config{MaxClients: 20_000, MemoryLimit: 64 << 20}}
	if most := s.MaxClients(); most*connectionBytes > 64<<20 {
		t.Errorf("a node of 64 MiB takes %d clients", most)
	}
}

func TestAUserLearnsNothingOfKeysThatItMayNotRead(t *testing.T) {
	r := start(t)
	c := r.dial()
	c.Expect("SET fare 399", "+OK")
	counted := func() bool { return strings.Contains(string(c.Do("INFO", "keyspace").Text), "keys=1") }
	hosttest.Eventually(t, "the key is counted", counted)
	r.each(func(c *conn) { c.user.Store(&access.User{Name: "loader", Write: access.Prefixes{""}}) })
	c.Expect("WP.LOAD fare new UNUSED", "-NOPERM")
	if counted() {
		t.Error("INFO counts keys for a user who may not run DBSIZE")
	}
}

func TestALargeCollectionIsFetchedInTurn(t *testing.T) {
	r := start(t)
	c := r.dial()
	c.Expect("HSET cart bags "+strings.Repeat("v", 2*smallBytes), ":1")
	var turns [piecesAtOnce]*socket.Poller
	for i := range turns {
		turns[i] = <-r.pieces
		r.pieces <- turns[i]
	}
	c.Expect("HGETALL cart", "*[$bags $vvv")
	next := <-r.pieces
	if r.pieces <- next; next == turns[0] {
		t.Error("it took no turn, so any number of such values may be copied at once")
	}
}
