package faults

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// connect returns a connection for the rest of the test, as soon as the node takes one.
func (r *rig) connect(n node) (c *rawresp.Conn) {
	r.t.Helper()
	r.eventually(n.Name+" takes a connection", func() bool {
		c, _ = r.pool.Dial(n.Addr, patience)
		return c != nil
	})
	r.t.Cleanup(func() { c.Close() })
	return c
}

// insist sends each command until it is not refused, and returns the replies.
func (r *rig) insist(c *rawresp.Conn, commands ...[]string) []resp.Value {
	r.t.Helper()
	replies, err := pipeline(c, commands)
	r.must(err)
	for i := range replies {
		r.eventually(commands[i][0]+" is answered", func() bool {
			if retryable(outcome(replies[i], nil)) {
				replies[i], err = c.Do(patience, commands[i]...)
				r.must(err)
			}
			return !retryable(outcome(replies[i], nil))
		})
		r.must(replies[i].Err())
	}
	return replies
}

// say is insist for one command of words and spaces. It returns the reply's text.
func (r *rig) say(c *rawresp.Conn, command string) string {
	r.t.Helper()
	return resptest.Text(r.insist(c, strings.Fields(command))[0])
}

// forEach makes a command for each key, which takes the place of the word KEY.
func forEach(keys []string, words ...string) (commands [][]string) {
	for _, key := range keys {
		command := slices.Clone(words)
		command[slices.Index(words, "KEY")] = key
		commands = append(commands, command)
	}
	return commands
}

func TestWritesOfOneConnectionKeepTheirOrder(t *testing.T) {
	r := start(t, 2, 3)
	c := r.connect(r.file.Nodes[0])
	var commands [][]string
	for command := range strings.SplitSeq("SET m a,WP.SET m b new ID *,GET m,WP.SET m x new ID *,WP.SET m c new ID *,GET m,"+
		"SET m x,WP.DEL m new ID *,GET m,WP.SET m x new ID *,SET m d,GET m", ",") {
		commands = append(commands, strings.Fields(command))
	}
	for checked := 0; checked < 300; {
		// A client whose clock is fast lifts the key's version above the node's clock.
		r.say(c, "WP.SET m x new ID "+rawresp.NewID(readLimit))
		replies, err := pipeline(c, commands)
		r.must(err)
		if slices.ContainsFunc(replies, func(v resp.Value) bool { return retryable(outcome(v, nil)) }) {
			continue
		}
		got := resptest.Text(resp.Value{Kind: resp.Array, Elems: []resp.Value{replies[2], replies[5], replies[8], replies[11]}})
		if checked++; got != "*[$b $c _ $d]" {
			t.Fatalf("round %d read %s", checked, got)
		}
	}
}

func TestListingsHaveEveryAcknowledgedKey(t *testing.T) {
	r := start(t, 1, 6)
	var conns []*rawresp.Conn
	for _, n := range r.file.Nodes {
		conns = append(conns, r.connect(n))
	}
	write := func(keys []string) {
		for some := range slices.Chunk(keys, 500) {
			r.insist(conns[0], forEach(some, "WP.SET", "KEY", "v", "new", "ID", "*")...)
		}
	}
	const old, fresh = 20_000, 600
	write(names("old", old))
	scan := func(match string) (found []resp.Value) {
		for cursor, more := "0", true; more; more = cursor != "0" {
			page := r.insist(pick(conns), []string{"SCAN", cursor, "MATCH", match})[0]
			cursor, found = string(page.Elems[0].Text), append(found, page.Elems[1].Elems...)
		}
		return found
	}
	for round := range 21 {
		prefix := fmt.Sprintf("round%02d", round)
		write(names(prefix, fresh))
		var got int
		switch round % 7 {
		case 0:
			size, _ := strconv.Atoi(r.say(pick(conns), "DBSIZE")[1:])
			got = size - old - round*fresh
		case 1:
			got = len(r.insist(pick(conns), []string{"KEYS", prefix + "*"})[0].Elems)
		default:
			got = len(scan(prefix + "*"))
		}
		if got != fresh {
			t.Errorf("round %d found %d of %d keys", round, got, fresh)
		}
	}
}

func TestDeadShardFailsOnlyItsOwnCommands(t *testing.T) {
	r := start(t, 1, 6)
	holders, keys := r.holders(), names("fare", 100)
	dead := holders("a")
	alive := slices.DeleteFunc(slices.Clone(r.file.Nodes), func(n node) bool { return slices.Contains(dead, n.Name) })
	c := r.connect(alive[0])
	r.insist(c, forEach(keys, "SET", "KEY", "399")...)
	r.fault("kill", dead[0])
	r.fault("kill", dead[1])
	for _, run := range []struct {
		commands       [][]string
		reply, refusal string
	}{
		{forEach(keys, "GET", "KEY"), "$399", "-TRYAGAIN"},
		{forEach(keys, "MGET", "KEY"), "*[$399]", "-TRYAGAIN"},
		{forEach(keys, "SET", "KEY", "399"), "+OK", "-TIMEOUT"},
	} {
		// A stall of the machine may refuse a healthy key now and then, but not every time.
		r.eventually("just the dead shards' keys are refused to "+run.commands[0][0], func() bool {
			replies, err := pipeline(c, run.commands)
			r.must(err)
			for i, key := range keys {
				want := run.reply
				if slices.Contains(holders(key), dead[0]) {
					want = run.refusal
				}
				if !strings.HasPrefix(resptest.Text(replies[i]), want) {
					return false
				}
			}
			return true
		})
	}
}

// No read of a pipeline waits for an earlier one's refusal before its own time begins.
func TestPipelinedReadsAreRefusedTogether(t *testing.T) {
	r := start(t, 1, 3)
	n := r.file.Nodes[0]
	r.fault("cut", n.Name)
	time.Sleep(10 * time.Millisecond) // so that the token is ahead of all that the node has heard
	token := r.say(r.connect(r.file.Nodes[1]), "WP.SET fare 455 new ID *")[1:]
	c, commands := r.connect(n), slices.Repeat([][]string{{"WP.GET", "fare", token}}, 500)
	call := span{from: r.now()}
	replies, err := pipeline(c, commands)
	r.must(err)
	call.to = r.now()
	if got := outcome(replies[len(replies)-1], nil); got != "TRYAGAIN" || r.overran("the pipeline", call, readLimit) {
		t.Errorf("the last read gave %q after %v", got, call.length())
	}
}

func TestLostEndsAPlainConnection(t *testing.T) {
	r := start(t, 1, 6)
	const key = "a"
	group := r.holders()(key)
	entry := r.file.Nodes[slices.IndexFunc(r.file.Nodes, func(n node) bool { return !slices.Contains(group, n.Name) })]
	c := r.connect(entry)
	r.say(c, "SET a 455")
	r.say(c, "GET a")
	for _, action := range []string{"kill", "wipe"} {
		for _, name := range group {
			r.fault(action, name)
		}
	}
	r.waypoint("recover", "--dir", r.dir, "us-east", "--accept-loss")
	r.ready(group...)
	var got string
	r.eventually("the old session is answered", func() bool {
		reply, err := c.Do(patience, "GET", key)
		r.must(err)
		got = outcome(reply, nil)
		return !retryable(got)
	})
	if _, err := c.Do(readLimit*50, "PING"); got != "LOST" || !errors.Is(err, io.EOF) {
		t.Errorf("got %q and then %v; want LOST and the end of the stream", got, err)
	}
	r.say(r.connect(entry), "SET a 455")
}
