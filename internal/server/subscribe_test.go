package server

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func expectNext(t *testing.T, c *resptest.Conn, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if got := resptest.Text(c.Reply()); got != want {
			t.Fatalf("got %.200q; want %q", got, want)
		}
	}
}

// expectSilence takes the reply to a PING for the next thing that comes, after a while.
func expectSilence(t *testing.T, c *resptest.Conn) {
	t.Helper()
	time.Sleep(time.Second)
	if got := resptest.Text(c.Do("PING")); got != "+PONG" && got != "*[$pong $]" {
		t.Fatalf("got %.200q; want nothing", got)
	}
}

// noise returns bytes that no node tries to compress. The coroutine that does so must not run in a bubble.
func noise(bytes int) string {
	text := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text) // it never fails
	return string(text)
}

func expectClosed(t *testing.T, c *resptest.Conn) {
	t.Helper()
	if v, err := c.Replies.Read(); err != io.EOF { //nolint:errorlint // it is not wrapped
		t.Fatalf("got %.200s, %v; want the connection closed", resptest.Text(v), err)
	}
}

func TestMessagesReachEachKindOfSubscriberInAnotherRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		writer, c := cluster.dialNode(0, 1), cluster.dialNode(1, 1)
		c.Send("SUBSCRIBE fares a{}b fares\r\nPSUBSCRIBE fa?e*\r\nSSUBSCRIBE fares\r\nGET a\r\n")
		expectNext(t, c, "*[$subscribe $fares :1]", "*[$subscribe $a{}b :2]", "*[$subscribe $fares :2]", "*[$psubscribe $fa?e* :3]", "*[$ssubscribe $fares :1]")
		if got := resptest.Text(c.Reply()); !strings.HasPrefix(got, "-ERR Can't execute 'get'") {
			t.Errorf("GET gave %s", got)
		}
		writer.Expect("PUBLISH fares 455", ":0")
		expectNext(t, c, "*[$message $fares $455]", "*[$pmessage $fa?e* $fares $455]")
		writer.Expect("SPUBLISH fares 399", ":0")
		expectNext(t, c, "*[$smessage $fares $399]")
		for i := range 20 { // its keys have no hash tag
			writer.Expect(fmt.Sprint("PUBLISH a{}b ", i), ":0")
			expectNext(t, c, fmt.Sprintf("*[$message $a{}b $%d]", i))
		}

		beside := cluster.dialNode(1, 1)
		for command, want := range map[string]string{
			"PUBSUB CHANNELS": "*[$a{}b $fares]", "PUBSUB CHANNELS f*": "*[$fares]", "PUBSUB SHARDCHANNELS": "*[$fares]", "PUBSUB NUMPAT": ":1",
			"PUBSUB NUMSUB fares x": "*[$fares :1 $x :0]", "PUBSUB SHARDNUMSUB fares": "*[$fares :1]", "PUBSUB WHAT": "-ERR unknown sub",
			"DBSIZE": ":0", "KEYS *": "*[]", "PUBLISH other 1": ":0",
			"PUBLISH " + strings.Repeat("c", 1025) + " 1": "-ERR the channel", "SUBSCRIBE " + strings.Repeat("c", 1025): "-ERR the channel",
			"PUBLISH c " + strings.Repeat("m", keyspace.MaxMessageBytes+1): "-ERR the message",
		} {
			beside.Expect(command, want)
		}
		beside.Expect("PUBLISH fares 1", ":2")
		expectNext(t, c, "*[$message $fares $1]", "*[$pmessage $fa?e* $fares $1]")

		c.Send("UNSUBSCRIBE\r\nPUNSUBSCRIBE x fa?e*\r\nSUNSUBSCRIBE\r\nUNSUBSCRIBE\r\n")
		expectNext(t, c, "*[$unsubscribe $a{}b :2]", "*[$unsubscribe $fares :1]", "*[$punsubscribe $x :1]", "*[$punsubscribe $fa?e* :0]",
			"*[$sunsubscribe $fares :0]", "*[$unsubscribe _ :0]")
		writer.Expect("PUBLISH fares 2", ":0")
		expectSilence(t, c)
		c.Expect("GET a", "_")

		time.Sleep(70 * time.Second) // a hub, and then its shards, each keep a channel for less than half of that
		for addr, s := range cluster.all {
			if status := s.backend().Status(); status.Feed.Topics+status.Feed.LogBytes != 0 {
				t.Errorf("long after the last subscription, %s has %+v", addr, status.Feed)
			}
		}
	})
}

func TestAPublishersMessagesComeInOrderAndAfterItsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		writer, c, reader := cluster.dialNode(0, 1), cluster.dialNode(1, 1), cluster.dialNode(1, 3)
		c.Expect("HELLO 3", "%[")
		const channels = 7
		for i := range channels {
			c.Expect(fmt.Sprint("SUBSCRIBE c", i), ">[$subscribe")
		}
		sent := 0
		for _, together := range []int{1, 2, 3, 50, 1, 200} { // a long run is one atomic write
			for i := sent; i < sent+together; i++ {
				writer.Send(fmt.Sprintf("SET k%d 1\r\nPUBLISH c%d %[1]d\r\n", i, i%channels))
			}
			for ; together > 0; sent, together = sent+1, together-1 {
				expectNext(t, c, fmt.Sprintf(">[$message $c%d $%d]", sent%channels, sent))
				reader.Expect(fmt.Sprint("GET k", sent), "$1")
				expectNext(t, writer, "+OK", ":0")
			}
		}
		c.Expect("GET k1", "$1") // RESP3 takes any command meanwhile
		c.Expect("RESET", "+RESET")
		writer.Expect("PUBLISH c0 1", ":0")
		expectSilence(t, c)
	})
}

func TestTransactionsAndScriptsPublish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t, "")
		writer, c := cluster.dialNode(1, 1), cluster.dialNode(1, 1)
		c.Expect("SUBSCRIBE c", "*[$subscribe")
		time.Sleep(time.Second) // until the home's writes can be shown here
		transact := func(want string, commands ...string) {
			t.Helper()
			writer.Expect("MULTI", "+OK")
			for _, command := range commands {
				writer.Expect(command, "+QUEUED")
			}
			writer.Send("EXEC\r\n")
			expectNext(t, writer, want)
		}
		const script = "EVAL redis.call('publish','c',ARGV[1]);return(7) "
		transact("*[+OK :1]", "SETEX a 100 1", "PUBLISH c blind")
		transact("*[:1 :2 :7 :1]", "PUBLISH c first", "INCR a", script+"1 a second", "PUBLISH c third")
		writer.Expect(script+"1 a keyed", ":7")
		writer.Expect(script+"0 keyless", ":7")
		for _, text := range []string{"blind", "first", "second", "third", "keyed", "keyless"} {
			expectNext(t, c, "*[$message $c $"+text+"]")
		}

		writer.Expect("EVAL redis.call('publish','c','failed');error('no') 1 a", "-ERR") // as in Redis, what it has done stands
		expectNext(t, c, "*[$message $c $failed]")
		writer.Expect("EVAL redis.call('publish','c','undone');while(1)do(type)(1)end 1 a", "-ERR the transaction or script has used up")
		writer.Expect("EVAL_RO redis.call('publish','c',1) 1 a", "-ERR only a script that EVAL")
		expectAfterToken(t, writer, "WP.DO a new ID * EVAL return(redis.pcall('publish','c',1))", "*[-ERR only a script that EVAL or EVALSHA runs can publish]")
		writer.Expect("WATCH a", "+OK")
		cluster.dialNode(0, 1).Expect("SET a 9", "+OK")
		transact("_", "PUBLISH c unwanted")
		expectSilence(t, c)
	})
}

func TestDeletesAndExpiriesHaveChannels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		writer, c := cluster.dialNode(0, 1), cluster.dialNode(1, 1)
		c.Expect("CONFIG SET notify-keyspace-events Egx", "+OK")
		c.Expect("CONFIG SET notify-keyspace-events KEA", "-ERR")
		c.Expect("CONFIG GET notify-keyspace-events", "*[$notify-keyspace-events $gxKE]")
		c.Expect("PSUBSCRIBE __keyspace@0__:hold:*", "*[$psubscribe")
		c.Expect("SUBSCRIBE __keyevent@0__:expired", "*[$subscribe")
		for _, command := range []string{"SET hold:1 1", "SET hold:2 1 PX 500", "SET fare 1 EX 20", "SET other 1"} {
			writer.Expect(command, "+OK")
		}
		writer.Expect("PUBLISH __keyevent@0__:expired forged", ":0")
		expectNext(t, c, "*[$pmessage $__keyspace@0__:hold:* $__keyspace@0__:hold:2 $expired]", "*[$message $__keyevent@0__:expired $hold:2]")
		writer.Expect("DEL other hold:1", ":2")
		expectNext(t, c, "*[$pmessage $__keyspace@0__:hold:* $__keyspace@0__:hold:1 $del]", "*[$message $__keyevent@0__:expired $fare]")
		expectSilence(t, c)
	})
}

func TestASubscriberThatMayHaveMissedAMessageIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		c := cluster.dialNode(1, 1)
		c.Expect("SUBSCRIBE fares", "*[$subscribe")
		cluster.cut.Store(true)
		time.Sleep(5 * time.Second)
		cluster.dialNode(1, 2).Expect("PUBLISH fares 1", ":0")
		expectNext(t, c, "*[$message $fares $1]") // its own region's go on
		cluster.sever()
		expectClosed(t, c)
	})
}

func TestASlowSubscriberIsClosedAndDelaysNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		writer, slow, quick := cluster.dialNode(0, 1), cluster.dialNode(0, 1), cluster.dialNode(0, 1)
		slow.Expect("SUBSCRIBE c", "*[$subscribe")
		quick.Expect("SUBSCRIBE c", "*[$subscribe")
		text := noise(keyspace.MaxMessageBytes)
		for sent := 0; writer.Do("PUBLISH", "c", text).Int == 2; sent += len(text) {
			if got := quick.Reply(); sent > 4*maxUnheardBytes || string(got.Elems[2].Text) != text { // the pipe holds some
				t.Fatalf("it is still open, %d bytes behind, or the other heard %.40s", sent, resptest.Text(got))
			}
		}
	})
}
