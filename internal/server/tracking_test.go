package server

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func invalidation(key string) string { return ">[$invalidate *[$" + key + "]]" }

func (c *virtualCluster) dialTracking(options string) *resptest.Conn {
	conn := c.dialNode(1, 1)
	conn.Expect("HELLO 3", "%[")
	conn.Expect(strings.TrimSpace("CLIENT TRACKING ON "+options), "+OK")
	return conn
}

func TestEachReadIsInvalidatedOnceByEachKindOfChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t, "")
		writer, c, other := cluster.dialNode(0, 1), cluster.dialTracking(""), cluster.dialNode(1, 3)
		for _, step := range [][3]string{
			{"GET a", "SET a 1", "$1"}, {"MGET b a", "INCR a", "$2"}, {"EXISTS a", "DEL a", "_"}, {"EVAL_RO return(1) 1 a", "MSET z 1 a 3", "$3"},
			{"TTL a", "EXPIRE a 20", "$3"}, {"STRLEN a", "PING", "_"},
		} {
			c.Do(strings.Fields(step[0])...)
			expectSilence(t, c)
			writer.Do(strings.Fields(step[1])...)
			expectNext(t, c, invalidation("a"))
			other.Expect("GET a", step[2])
			time.Sleep(time.Second)
		}
		writer.Expect("SET a 4", "+OK")
		c.Expect("CLIENT TRACKING OFF", "+OK")
		writer.Expect("SET b 4", "+OK")
		expectSilence(t, c)
	})
}

func TestACacheThatFollowsInvalidationsEndsWithTheLastValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		c := cluster.dialTracking("")
		for i := range 120 { // the write comes at each moment around the key's first read
			key, writer := fmt.Sprint("k", i), cluster.dialNode(i%2, 2)
			writer.Send("SET " + key + " 1\r\n")
			time.Sleep(time.Duration(i) * 500 * time.Microsecond)
			for c.Send("GET " + key + "\r\n"); ; {
				if v := c.Reply(); v.Kind == resp.Push && resptest.Text(v) == invalidation(key) {
					c.Send("GET " + key + "\r\n")
				} else if string(v.Text) == "1" {
					break
				}
			}
			c.Send("CLIENT TRACKING OFF\r\nCLIENT TRACKING ON\r\n")
			for oks := 0; oks < 2; {
				oks += bit(c.Reply().Kind == resp.Simple)
			}
			writer.Reply()
			writer.Expect("QUIT", "+OK")
		}
	})
}

func TestTrackingsModes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		writer, in, out, all := cluster.dialNode(0, 1), cluster.dialTracking("OPTIN"), cluster.dialTracking("OPTOUT"), cluster.dialTracking("BCAST PREFIX b NOLOOP")
		in.Send("GET a\r\nCLIENT CACHING YES\r\nMULTI\r\nPTTL b\r\nGET b\r\nEXEC\r\nGET c\r\n")
		expectNext(t, in, "_", "+OK", "+OK", "+QUEUED", "+QUEUED", "*[:-2 _]", "_")
		out.Send("CLIENT CACHING NO\r\nGET a\r\nGET b\r\n")
		expectNext(t, out, "+OK", "_", "_")
		all.Expect("SET below 1", "+OK")
		writer.Expect("MSET a 1 b 1 c 1", "+OK")
		for _, c := range []*resptest.Conn{in, out, all} {
			expectNext(t, c, invalidation("b"))
			expectSilence(t, c)
		}
		writer.Expect("SET b 2", "+OK")
		expectNext(t, all, invalidation("b"))

		for command, want := range map[string]string{
			"CACHING NO": "-ERR CLIENT CACHING YES is only", "TRACKING ON OPTOUT": "-ERR You can't switch", "TRACKING ON PREFIX a": "-ERR PREFIX option",
			"TRACKING ON REDIRECT 1": "-ERR REDIRECT is not", "TRACKING MAYBE": "-ERR syntax", "TRACKING ON OPTIN BCAST": "-ERR OPTIN and",
		} {
			in.Expect("CLIENT "+command, want)
		}
		in.Expect("HELLO 2", "-ERR turn CLIENT TRACKING off")
		writer.Expect("CLIENT TRACKING ON", "-ERR CLIENT TRACKING in RESP2")
	})
}

func TestANodeThatIsCutOffInvalidatesEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		c, all := cluster.dialTracking(""), cluster.dialTracking("BCAST")
		c.Expect("GET a", "_")
		cluster.sever()
		expectNext(t, c, invalidation("a"))
		expectClosed(t, all)
	})
}

func TestAScriptHearsLateOfNewValuesAndAtOnceOfADelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t, "")
		c, writer := cluster.dialTracking("OPTOUT"), cluster.dialNode(0, 1)
		time.Sleep(time.Second)
		for _, then := range []string{"PING", "DEL lock"} {
			c.Expect("EVAL return(redis.call('incr',KEYS[1])) 1 lock", ":")
			began := time.Now()
			writer.Do(strings.Fields(then)...)
			expectNext(t, c, invalidation("lock"))
			if late := time.Since(began) > ownChangeWait/2; late != (then == "PING") {
				t.Errorf("after %s the invalidation took %v", then, time.Since(began))
			}
			expectSilence(t, c)
		}
	})
}

func TestPipelinedTransactionsThatReadShareTheirRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t, "")
		c, writer := cluster.dialTracking("OPTIN"), cluster.dialNode(0, 1)
		writer.Expect("SET k1 one", "+OK")
		writer.Expect("HSET h f v", ":1")
		time.Sleep(time.Second)
		misses := func(n int) time.Duration {
			began, text := time.Now(), ""
			for i := range n {
				text += fmt.Sprintf("CLIENT CACHING YES\r\nMULTI\r\nPTTL k%d\r\nGET k%[1]d\r\nEXEC\r\n", i)
			}
			c.Send(text + "MULTI\r\nEXISTS h\r\nEXEC\r\nGET k1\r\nMULTI\r\nGET h\r\nHGET h f\r\nEXEC\r\nMULTI\r\nGET\r\nEXEC\r\nGET k0\r\nMULTI\r\n")
			for i := range n {
				expectNext(t, c, "+OK", "+OK", "+QUEUED", "+QUEUED", [...]string{"*[:-2 _]", "*[:-1 $one]"}[bit(i == 1)])
			}
			expectNext(t, c, "+OK", "+QUEUED", "*[:1]", "$one", "+OK", "+QUEUED", "+QUEUED", "*[-"+keycmd.ErrWrongType.Error()+" $v]",
				"+OK", "-ERR wrong number of arguments for 'get' command", "-"+errAborted.Error(), "_", "+OK")
			c.Expect("DISCARD", "+OK")
			return time.Since(began)
		}
		if few, many := misses(2), misses(40); many > 2*few {
			t.Errorf("2 took %v, and 40 took %v", few, many)
		}
		writer.Expect("SET k39 1", "+OK")
		expectNext(t, c, invalidation("k39"))
	})
}

func TestANodeThatTracksTooManyKeysInvalidatesSome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		c, invalidated := cluster.dialTracking(""), 0
		const together = 4000
		read := 0
		for ; read <= maxTrackedKeys; read += together {
			words := []string{"EXISTS"}
			for i := range together {
				words = append(words, fmt.Sprint(read+i))
			}
			c.Do(words...)
		}
		for v := c.Do("PING"); v.Kind == resp.Push; v = c.Reply() {
			invalidated++
		}
		a := &cluster.servers[1].audience
		a.mu.Lock()
		defer a.mu.Unlock()
		if kept := len(a.tracked); kept > maxTrackedKeys || kept+invalidated != read {
			t.Errorf("of %d keys it tracks %d, and has invalidated %d", read, kept, invalidated)
		}
	})
}
