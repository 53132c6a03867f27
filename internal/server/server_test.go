package server

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
	"github.com/waypoint-cache/waypoint/internal/observe"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

type rig struct {
	*Server
	t          testing.TB
	replicaSet *hosttest.ReplicaSet
}

func startBare(t testing.TB, maxClients int) *rig {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	s := New(Config{MaxClients: maxClients, Log: slog.New(slog.DiscardHandler)})
	s.Listen(l)
	t.Cleanup(func() { s.Close(0) })
	return &rig{Server: s, t: t}
}

func start(t testing.TB) *rig {
	r := startBare(t, 100)
	r.replicaSet = hosttest.Start(t, false)
	h := r.replicaSet.Hosts[0]
	r.Attach(h, observe.New(observe.Source{Status: h.Status, Map: h.Map, Links: h.Links}))
	return r
}

func (r *rig) dial() *resptest.Conn { return resptest.Dial(r.t, r.backlog.Addr().String()) }

func expectEnd(t *testing.T, c *resptest.Conn) {
	t.Helper()
	if v, err := c.Replies.Read(); !errors.Is(err, io.EOF) {
		t.Errorf("got %s, %v; want the end of the stream", resptest.Text(v), err)
	}
}

func afterToken(v resp.Value) string {
	if len(v.Elems) > 0 {
		v.Elems = v.Elems[1:]
	}
	return resptest.Text(v)
}

func TestCausalCommands(t *testing.T) {
	c := start(t).dial()
	check := func(got resp.Value, want string) {
		t.Helper()
		if afterToken(got) != want {
			t.Errorf("got %s; want %s after the token", resptest.Text(got), want)
		}
	}
	id := fmt.Sprintf("%d-00112233445566ff", time.Now().UnixMicro())
	a := string(c.Do("WP.SET", "a", "1", "new", "ID", id, "EX", "100").Text)
	b := string(c.Do("wp.set", "b", "", "new", "px", "100000", "id", "*").Text)
	check(c.Do("WP.GET", "a", a), "*[$1]")
	check(c.Do("WP.MGET", "a", "none", "b", a+"."+b), "*[$1 _ $]")
	check(c.Do("WP.GET", "b", string(c.Do("WP.MERGE", a+".new."+b).Text)), "*[$]")

	// A late copy of a write does not undo the delete that followed it.
	gone := string(c.Do("WP.DEL", "a", a, "ID", "*").Text)
	late := string(c.Do("WP.SET", "a", "1", "new", "ID", id, "EX", "100").Text)
	miss := c.Do("WP.LOAD", "a", gone+"."+late)
	if len(miss.Elems) != 3 || miss.Elems[1].Kind != resp.Null {
		t.Fatalf("WP.LOAD gave %s", resptest.Text(miss))
	}
	session, ticket := string(miss.Elems[0].Text), string(miss.Elems[2].Text)
	c.Expect("WP.FILL b row "+session+" "+ticket, "-ERR the ticket is damaged, or is for another key")
	c.Expect("WP.FILL a row "+session+" "+ticket[2:], "-ERR the ticket is damaged")
	check(c.Do("WP.LOAD", "a", string(c.Do("WP.FILL", "a", "row", session, ticket, "EX", "100").Text)), "*[$row _]")
}

func TestBadInputNamesItsCause(t *testing.T) {
	r := start(t)
	c := r.dial()
	good := string(c.Do("WP.MERGE", "new").Text)
	cluster := r.replicaSet.Hosts[0].Map().Cluster
	foreign := token.Token{Cluster: cluster + 2, Now: stamp.Of(time.Now())}
	future := token.Token{Cluster: cluster, Now: stamp.Of(time.Now().Add(time.Hour))}
	for command, want := range map[string]string{
		"WP.GET k ":                                  "-BADTOKEN the token is empty",
		"WP.GET k " + good[:len(good)-1]:             "-BADTOKEN the token is damaged",
		"WP.GET k " + foreign.String():               "-BADTOKEN the token is from another cluster",
		"WP.MERGE " + future.String():                "-BADTOKEN the token is from the far future",
		"WP.GET k":                                   "-ERR wrong number of arguments for 'wp.get'",
		"WP.SET k v new":                             "-ERR a write needs ID",
		"WP.SET k v new ID":                          "-ERR syntax error: option 'ID'",
		"WP.SET k v new ID * ID *":                   "-ERR syntax error: option 'ID'",
		"WP.SET k v new ID * EX 1 PX 1":              "-ERR syntax error: option 'PX'",
		"WP.DEL k new ID * EX 1":                     "-ERR syntax error: option 'EX'",
		"WP.SET k v new ID * EX 0":                   "-ERR invalid expire time",
		"WP.SET k v new ID * EX 9223372036854775807": "-ERR invalid expire time",
		"WP.SET k v new ID 0-0000000000000000":       "-BADID the ID is not",
		"WP.SET k v new ID 12-xyz":                   "-BADID the ID is not",
		"WP.SET k v new ID 12-0000000000000000":      "-BADID the ID is too old; server time ",
		"GET " + strings.Repeat("k", 4097):           "-ERR a key of 4097 bytes is over the limit",
		"MGET" + strings.Repeat(" k", 4097):          "-ERR 4097 keys are over the limit",
		"SET k v NX XX":                              "-ERR syntax error",
		"COPY j k":                                   "-ERR COPY is not supported: write it as a script",
		"CLIENT TRACKING ON":                         "-ERR CLIENT TRACKING in RESP2 is not supported",
		"no\r\n+OK":                                  `-ERR unknown command 'no\r\n+OK'`,
	} {
		c.Expect(command, want)
	}
	c.Expect("GET k", "_")
	_, serverTime, _ := strings.Cut(resptest.Text(c.Do("WP.DEL", "k", "new", "ID", "x")), "server time ")
	if micros, _ := strconv.ParseInt(serverTime, 10, 64); time.Since(time.UnixMicro(micros)).Abs() > time.Minute {
		t.Errorf("the server's time is %q", serverTime)
	}
}

func TestBrokenStreamGetsItsErrorAfterEarlierReplies(t *testing.T) {
	r := start(t)
	tooLarge := resp.AppendCommand(nil, "SET", "k", strings.Repeat("v", keyspace.MaxValueBytes+1))
	for input, want := range map[string]string{string(tooLarge): "too large", "*1\r\n+PING\r\n": "expected '$'"} {
		c := r.dial()
		c.Send("WP.GET k new\r\n" + input)
		c.Reply()
		if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, "-ERR Protocol error") || !strings.Contains(got, want) {
			t.Errorf("got %q; want %q", got, want)
		}
		expectEnd(t, c)
	}
}

func TestMixedPipelineIsAnsweredInOrder(t *testing.T) {
	c := start(t).dial()
	const rounds = 300
	var input strings.Builder
	for i := range rounds {
		fmt.Fprintf(&input, "WP.SET w%d x new ID *\nECHO %[1]d\nWP.GET none new\n", i)
		if i%10 == 0 {
			fmt.Fprintf(&input, "SET k %d\nGET k\nGET\nGET none\nGET k\n", i)
		}
	}
	// The end of the stream comes together with the last commands.
	c.Send(input.String())
	if err := c.Conn.Conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	expect := func(prefix string) (answered bool) {
		t.Helper()
		v := c.Reply()
		if got := resptest.Text(v); !resptest.Retryable(v) && !strings.HasPrefix(got, prefix) {
			t.Fatalf("got %q; want %q", got, prefix)
		}
		return !resptest.Retryable(v)
	}
	for i := range rounds {
		expect("$A")
		expect(fmt.Sprint("$", i))
		if expect("*[$A"); i%10 != 0 {
			continue
		}
		value := "" // after TIMEOUT the write may or may not show
		if expect("+OK") {
			value = fmt.Sprint("$", i)
		}
		expect(value)
		expect("-ERR wrong number")
		expect("_")
		expect(value)
	}
	expectEnd(t, c)
}

func TestPipelinedSetsBeatEarlierWritesAndEachOther(t *testing.T) {
	c := start(t).dial()
	for done := false; !done; {
		// A client whose clock is fast has just written the last key.
		c.Expect(fmt.Sprintf("WP.SET c early new ID %d-ffffffffffffffff", time.Now().Add(200*time.Millisecond).UnixMicro()), "$")
		c.Send("SET a 1\nSETEX b 100 1\nSET b 2 EX 0\nSET a 2\nSET a 3\nSET c late\nGET a\nSET b 3\nMGET b c\n")
		var got []string
		for range 9 {
			got = append(got, resptest.Text(c.Reply()))
		}
		text := strings.Join(got, " ")
		const want = "+OK +OK -ERR invalid expire time in 'set' command +OK +OK +OK $3 +OK *[$3 $late]"
		if done = !ranOutOfTime(text); done && text != want {
			t.Errorf("got %s\nwant %s", text, want)
		}
	}
}

func TestViewsAndUnorderedReplies(t *testing.T) {
	r := start(t)
	c := r.dial()
	view := c.Do("WP.VIEW", "a", "none", string(c.Do("WP.SET", "a", "1", "new", "ID", "*").Text))
	if len(view.Elems) != 4 || string(view.Elems[2].Text) != "1" || view.Elems[3].Kind != resp.Null {
		t.Fatalf("WP.VIEW gave %s", resptest.Text(view))
	}
	seen, err := token.Parse(view.Elems[0].Text)
	until, untilErr := token.Parse(view.Elems[1].Text)
	if err := errors.Join(err, untilErr); err != nil || !until.Cut.Covers(&seen.Cut) {
		t.Errorf("the view holds until %v, short of its own %v (%v)", until.Cut, seen.Cut, err)
	}

	c.Expect("WP.UNORDERED", "+OK")
	if err := errors.Join(r.replicaSet.Stop[1](), r.replicaSet.Stop[2]()); err != nil {
		t.Fatal(err)
	}
	c.Send("WP.SET a 2 new ID *\nECHO past\n")
	for _, want := range []string{"+LATER", "$past", "+NOW 0", "-TIMEOUT"} {
		if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, want) {
			t.Fatalf("got %q; want %q", got, want)
		}
	}
}

func TestWaitingWritesOverlapAndFinishAtShutdown(t *testing.T) {
	r := start(t)
	c, h := r.dial(), r.replicaSet.Hosts[0]
	c.Expect("PING", "+PONG")
	if err := errors.Join(r.replicaSet.Stop[1](), r.replicaSet.Stop[2]()); err != nil {
		t.Fatal(err)
	}
	const writes = firstWindow / 2
	c.Send(strings.Repeat("WP.SET k v new ID *\n", writes))
	hosttest.Eventually(t, "the first write has begun", func() bool { return h.Status().Counters.Writes > 0 })
	if begun := h.Status().Counters.Writes; begun != writes {
		t.Errorf("%d of %d writes began together", begun, writes)
	}
	go r.Close(time.Minute)
	for range writes {
		if v := c.Reply(); !resptest.Retryable(v) {
			t.Errorf("a write without replicas gave %s", resptest.Text(v))
		}
	}
	expectEnd(t, c)
}

func TestClientThatDoesNotReadIsHeldBack(t *testing.T) {
	r := start(t)
	good, slow := r.dial(), r.dial()
	const valueBytes, reads = 256 << 10, 640
	session := string(good.Do("WP.SET", "big", strings.Repeat("v", valueBytes), "new", "ID", "*").Text)
	good.Do("WP.GET", "big", session)
	go slow.Write([]byte(strings.Repeat("WP.GET big "+session+"\n", reads))) //nolint:errcheck // the replies show whether it worked
	hosttest.Eventually(t, "replies have piled up", func() bool { return r.unread.waiting.Load() > 0 })
	for range 50 {
		good.Expect("SET k v", "+OK")
	}
	if unread := r.unread.Load(); unread > r.unread.limit {
		t.Errorf("%d bytes are held for a client that does not read", unread)
	}
	for range reads {
		if v := slow.Reply(); !resptest.Retryable(v) && len(v.Elems[1].Text) != valueBytes {
			t.Fatalf("got %.100s", resptest.Text(v))
		}
	}
	hosttest.Eventually(t, "nothing is held", func() bool { return r.unread.Load() == 0 })
}

func TestHalfSentCommandsShareABudget(t *testing.T) {
	r := startBare(t, 100)
	half := fmt.Sprintf("*2\r\n$4\r\nECHO\r\n$%d\r\n%s", keyspace.MaxValueBytes, make([]byte, keyspace.MaxValueBytes-100))
	var held int64
	var holders []*resptest.Conn
	for held+int64(len(half)) <= r.unparsed.limit {
		holders = append(holders, r.dial())
		holders[len(holders)-1].Send(half)
		held += int64(len(half))
		hosttest.Eventually(t, "it is held", func() bool { return r.unparsed.Load() == held })
	}
	// Who must go depends on how long the first has been silent, which the test decides.
	firstWasHeard := func(at time.Time) {
		r.unparsed.mu.Lock()
		defer r.unparsed.mu.Unlock()
		r.unparsed.conns.Front().Value.(*conn).unparsed.heard = at
	}
	expectBusy := func(c *resptest.Conn) {
		t.Helper()
		if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, "-BUSY") {
			t.Errorf("got %q", got)
		}
	}
	firstWasHeard(time.Now().Add(time.Hour))
	last := r.dial()
	last.Send(half)
	expectBusy(last)
	r.dial().Expect("ECHO small", "$small")

	firstWasHeard(time.Now().Add(-silentAfter))
	r.dial().Send(half)
	expectBusy(holders[0])
}

func TestStallsAreCountedOnlyWithoutProgress(t *testing.T) {
	var s stall
	for i := range uint64(2 * stallAfter / watchEvery) {
		if s.tooLong(true, i) || s.tooLong(false, i) {
			t.Fatal("a connection that moves, or has nothing to move, counts as stalled")
		}
	}
	var waited time.Duration
	for !s.tooLong(true, 0) {
		waited += watchEvery
	}
	if waited != stallAfter {
		t.Errorf("a stall was noticed after %v", waited)
	}
}

func TestStartingNodeAndFullNodeSaySo(t *testing.T) {
	r := startBare(t, 1)
	first := r.dial()
	first.Send("PING\nWP.GET k new\n")
	for range 2 {
		if got := resptest.Text(first.Reply()); !strings.HasPrefix(got, "-TRYAGAIN this node is still starting") {
			t.Errorf("got %q", got)
		}
	}
	second := r.dial()
	second.Expect("PING", "-ERR max number of clients reached")
	expectEnd(t, second)
}

func TestRefusedTransactionRunsNothing(t *testing.T) {
	c := start(t).dial()
	c.Send("MULTI\nSET k v\nSCAN 0\nCOPY k j\nEXEC\n")
	for _, want := range []string{"+OK", "+QUEUED", "-ERR SCAN inside MULTI is not supported", "-ERR COPY is not supported", "-EXECABORT"} {
		if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, want) {
			t.Errorf("got %q; want %q", got, want)
		}
	}
	c.Expect("GET k", "_")
	c.Expect("SET k v", "+OK")
}

func TestSlotsSpreadOverTheReplicaSetAndAvoidADownReplica(t *testing.T) {
	region := &topology.Region{}
	for i := range 6 {
		region.Nodes = append(region.Nodes, topology.Node{ID: topology.MakeID(0, i+1), Zone: strconv.Itoa(i % 3)})
	}
	region.Groups, _ = topology.Place(region.Nodes, 10)
	m := &topology.Map{Shards: 10, Regions: [stamp.MaxRegions]*topology.Region{region}}
	self, down := region.Nodes[0].ID, region.Nodes[1].ID
	next, firsts := 0, map[topology.NodeID]bool{}
	for _, r := range slotRanges(m, self, nil) {
		if r.first != next || firsts[r.replicas[0]] {
			t.Errorf("after slot %d comes %+v", next-1, r)
		}
		next, firsts[r.replicas[0]] = r.last+1, true
	}
	if next != keyspace.Slots || len(firsts) != 6 {
		t.Errorf("%d nodes come first for %d slots", len(firsts), next)
	}
	for _, r := range slotRanges(m, self, map[topology.NodeID]bool{down: true}) {
		if r.replicas[0] == down || r.replicas[1] == down {
			t.Errorf("the down seat is not last in %+v", r)
		}
	}
}

// FuzzCommands checks that no input panics the server or leaves it unanswered.
func FuzzCommands(f *testing.F) {
	for name := range commands {
		f.Add(name + "\n" + name + " k\n" + name + " k new\n" + name + " 0 -1 new\n" + name + " k v new ID * EX 1\n")
	}
	f.Add("COMMAND GETKEYS wp.mget a b new\nCOMMAND GETKEYS watch\nSCAN 0 MATCH [^a-\\\\]?* COUNT 5\nHELLO 3 AUTH default x SETNAME y\nCLUSTER SHARDS\n")
	r := start(f)
	f.Fuzz(func(t *testing.T, input string) {
		c := resptest.Dial(t, r.backlog.Addr().String())
		c.Send(input)
		if err := c.Conn.Conn.(*net.TCPConn).CloseWrite(); err != nil {
			t.Fatal(err)
		}
		for {
			if _, err := c.Replies.Read(); errors.Is(err, io.EOF) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestOneReadCannotFillMemory(t *testing.T) {
	c := start(t).dial()
	const over = keyspace.MaxReadBytes/keyspace.MaxValueBytes + 1
	value, session := strings.Repeat("v", keyspace.MaxValueBytes), "new"
	for _, key := range []string{"a", "b"} {
		written := c.Do("WP.SET", key, value, session, "ID", rawresp.NewID(0))
		testutil.NoError(t, written.Err())
		session = string(written.Text)
	}
	hosttest.Eventually(t, "a new session sees the last write, and so both", func() bool {
		return c.Do("WP.GET", "b", "new").Elems[1].Kind != resp.Null
	})
	// A node that is starved of processors takes itself for cut off, and refuses plain reads so.
	refused := func(v resp.Value) bool {
		return resptest.Retryable(v) || strings.HasPrefix(resptest.Text(v), "-CLUSTERDOWN")
	}
	expect := func(command, want string) {
		t.Helper()
		var v resp.Value
		hosttest.Eventually(t, "a read is answered", func() bool { v = c.Do(strings.Fields(command)...); return !refused(v) })
		if got := resptest.Text(v); !strings.HasPrefix(got, want) {
			t.Errorf("%.20q gave %.200q; want %q", command, got, want)
		}
	}
	// Each shard's part of the second is within the limit.
	for _, keys := range []string{strings.Repeat(" a", 2*over), strings.Repeat(" a b", over/2+1)} {
		expect("MGET"+keys, "-ERR the values add up to over")
		expect("WP.MGET"+keys+" "+session, "-ERR the values add up to over")
	}
	// These need no snapshot, so they know no such limit.
	expect("EXISTS"+strings.Repeat(" a", over), fmt.Sprint(":", over))
	for left := over; left > 0; { // those that are refused go again
		c.Send(strings.Repeat("GET a\n", left) + "PING\n")
		for range left {
			if v := c.Reply(); string(v.Text) == value {
				left--
			} else if !refused(v) {
				t.Fatalf("got %.100s", resptest.Text(v))
			}
		}
		if got := resptest.Text(c.Reply()); got != "+PONG" {
			t.Fatalf("got %.100s after the values", got)
		}
	}
}

func TestResetGivesTimeToAuthenticateAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{abandon: make(chan struct{}), conns: map[*conn]struct{}{}, cfg: Config{
			MaxClients: 1, Users: func() access.Users {
				return access.Users{"default": {User: access.Default, Passwords: access.Passwords{}.With("secret")}}
			}, Log: slog.New(slog.DiscardHandler),
		}}
		go s.watch()
		defer close(s.abandon)
		near, far := net.Pipe()
		s.admit(far, 1)
		c := resptest.Wrap(t, near)
		for range 2 {
			c.Expect("AUTH secret", "+OK")
			time.Sleep(2 * authWithin)
			c.Expect("RESET", "+RESET")
			time.Sleep(authWithin - watchEvery)
		}
		_ = near.SetDeadline(time.Now().Add(3 * watchEvery))
		expectEnd(t, c)
		s.running.Wait()
	})
}
