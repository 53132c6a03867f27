package server

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// longReplies has calls that get one, by command. In each, a type stands for a key that holds BIG, small for
// a hash of a short field, and MANY for that field a thousand times. SCRIPT returns much, and needs no value.
var longReplies = map[string][]string{
	"get": {"string"}, "mget": {"string"}, "getrange": {"string 0 -1"}, "substr": {"string 0 -1"}, "getex": {"string EX 1000"},
	"getset": {"string v"}, "getdel": {"string"}, "set": {"string v NX GET"},
	"hget": {"hash f"}, "hmget": {"hash f", "small MANY"}, "hgetall": {"hash"}, "hkeys": {"hash"}, "hvals": {"hash"}, "hscan": {"hash 0"},
	"smembers": {"set"}, "sscan": {"set 0"}, "spop": {"set"},
	"zrange": {"zset 0 -1"}, "zrevrange": {"zset 0 -1"}, "zrangebyscore": {"zset 0 9"}, "zrevrangebyscore": {"zset 9 0"}, "zscan": {"zset 0"},
	"zpopmin": {"zset"}, "zpopmax": {"zset"}, "lindex": {"list 0"}, "lrange": {"list 0 -1"}, "lpop": {"list"}, "rpop": {"list"},
	"eval": {"SCRIPT 0", "SCRIPT 1 small"}, "eval_ro": {"SCRIPT 1 small"}, "evalsha": {"SHA 1 small"}, "evalsha_ro": {"SHA 0"},
	"wp.get": {"string new"}, "wp.mget": {"string new"}, "wp.each": {"string new"}, "wp.view": {"string new"}, "wp.rows": {"string new"}, "wp.load": {"string new"},
	"wp.dump": {"string"}, "wp.export": {"string"}, "wp.part": {"hash 0"}, "wp.read": {"small new HMGET MANY", "hash new HGETALL"},
	"wp.do": {"string new ID * GET", "list new ID NEWID LPOP", "small new ID NEWID EVAL SCRIPT"},
	"multi": {"; HMGET small MANY ; EXEC", "; HGET hash f ; EXEC", "; LPOP list ; EXEC"},
	"echo":  {"BIG"}, "ping": {"BIG"}, "command": {"GETKEYS GET BIG"},
}

// shortReplies has the other commands. None answers with more than a few bytes for each argument, or a setting.
var shortReplies = strings.Fields(`append auth cluster config dbsize decr decrby del delifeq discard exists expire expireat expiretime hdel
	hello hexists hincrby hincrbyfloat hlen hmset hset hsetnx hstrlen incr incrby incrbyfloat info llen lpush lpushx lrem lset ltrim mset msetnx
	holdall rename renamenx publish spublish subscribe psubscribe ssubscribe unsubscribe punsubscribe sunsubscribe
	persist pexpire pexpireat pexpiretime psetex pttl put quit readonly readwrite reset rpush rpushx sadd scard script select setex setnx
	sismember slowlog smismember srem strlen time touch ttl type unlink unwatch watch zadd zcard zcount zincrby zmscore zrank zrem
	zremrangebyrank zremrangebyscore zrevrank zscore wp.atomic wp.copied wp.del wp.fill wp.merge wp.pin wp.ready wp.region wp.retain wp.session
	wp.set wp.stamp wp.sync wp.token wp.unordered wp.waits wp.watch`)

// listings reserve by what the node holds; see TestLargeRepliesOfKeysAndGetExWaitForRoom. EXEC is under MULTI.
var listings = []string{"keys", "scan", "client", "exec", "pubsub"}

func TestEveryCommandSaysHowLongItsReplyMayBe(t *testing.T) {
	for name, cmd := range commands {
		if cmd.flags&unsupported == 0 && longReplies[name] == nil && !slices.Contains(shortReplies, name) && !slices.Contains(listings, name) {
			t.Errorf("add %s to longReplies or shortReplies", name)
		}
	}
}

const bigBytes = 2 * smallBytes

// longCall is one of longReplies, with a key and a connection of its own.
type longCall struct {
	*resptest.Conn
	text     string
	commands [][]string
}

func (r *rig) newLongCall(text string) *longCall {
	const script = `return ("x"):rep(140000)`
	call, big, key := &longCall{Conn: r.dial(), text: text}, strings.Repeat("b", bigBytes), "key of "+text
	values := map[string][]string{
		"string": {"SET", big}, "hash": {"HSET", "f", big, big, "v"}, "small": {"HSET", "f", big[:200]},
		"set": {"SADD", big}, "zset": {"ZADD", "1", big}, "list": {"RPUSH", big},
	}
	for i, command := range strings.Split(text, ";") {
		call.commands = append(call.commands, nil)
		for j, word := range strings.Fields(command) {
			words := []string{word}
			switch making := values[word]; {
			case making != nil && j > 0:
				words[0] = key
				hosttest.Eventually(r.t, "there is a "+word, func() bool {
					return call.Do(slices.Concat([]string{"WP.DO", key, "new", "ID", "*"}, making)...).Kind != resp.Error
				})
			case word == "MANY":
				words = slices.Repeat([]string{"f"}, 1000)
			case word == "BIG":
				words[0] = big
			case word == "SCRIPT":
				words[0] = script
			case word == "SHA":
				words[0] = string(call.Do("SCRIPT", "LOAD", script).Text)
			}
			call.commands[i] = append(call.commands[i], words...)
		}
	}
	return call
}

// run returns the last reply.
func (c *longCall) run() (reply string) {
	for _, words := range c.commands {
		if at := slices.Index(words, "NEWID"); at >= 0 {
			words = slices.Replace(slices.Clone(words), at, at+1, rawresp.NewID(0))
		}
		v, err := c.Conn.Conn.Do(time.Minute, words...) // which does not retry
		if err != nil {
			return err.Error()
		}
		reply = resptest.Text(v)
	}
	return reply
}

func (r *rig) expectNothingHeld() {
	hosttest.Eventually(r.t, "all room is given back", func() bool {
		return r.unread.Load() == 0 && r.decided.Load() == 0 && r.allowed.Load() == 0 && r.crowd.busy.Load() == 0
	})
}

func TestNoCommandMakesALongReplyWithoutRoom(t *testing.T) {
	r := start(t)
	var calls []*longCall
	for _, name := range slices.Sorted(maps.Keys(longReplies)) {
		for _, args := range longReplies[name] {
			calls = append(calls, r.newLongCall(name+" "+args))
		}
	}
	const all = 1 << 30
	r.unread.release(-all)
	var refused sync.WaitGroup
	replies := make([]string, len(calls))
	for i, call := range calls {
		refused.Go(func() { replies[i] = call.run() })
	}
	refused.Wait()
	r.unread.release(all)
	for i, call := range calls {
		if !strings.HasPrefix(replies[i], "-") {
			t.Errorf("with no room, %s got %d bytes: %.40s", call.text, len(replies[i]), replies[i])
			continue
		}
		// The refusal has left the value alone. Only a busy machine may time the next call out, and so hide what it took.
		var reply string
		hosttest.Eventually(t, call.text+" is answered", func() bool {
			reply = call.run()
			return !strings.HasPrefix(reply, "-") || ranOutOfTime(reply)
		})
		if len(reply) < bigBytes && !ranOutOfTime(reply) && !ranOutOfTime(replies[i]) {
			t.Errorf("after %.60s, %s got only %.60s", replies[i], call.text, reply)
		}
	}
	r.expectNothingHeld()
}

// Some of these keys are decided on other nodes.
func TestADecisionThatAsksForRoomGetsIt(t *testing.T) {
	r := start(t)
	r.decided.Add(decidedSpareBytes)
	for i := range 8 {
		call := r.newLongCall("wp.do string new ID NEWID GET" + strings.Repeat(" ", i))
		hosttest.Eventually(t, "the reply comes", func() bool { return len(call.run()) > bigBytes })
	}
}

func TestAWriteWithoutAnIDIsNotSentBackForRoom(t *testing.T) {
	r := start(t)
	call := r.newLongCall("wp.do string new ID * GETEX")
	r.unread.release(-1 << 30)
	hosttest.Eventually(t, "the reply comes", func() bool { return len(call.run()) > bigBytes })
}

// What the three nodes allocate stands for their work too, which must not grow faster than the arguments.
func TestNoCommandTakesMuchForEachArgument(t *testing.T) {
	const args, mostEach = 4000, 32 << 10
	r := start(t)
	words := make([]string, args)
	for i := range words {
		words[i] = fmt.Sprint(i)
	}
	c := r.dial()
	for _, name := range slices.Sorted(maps.Keys(commands)) {
		if commands[name].arity > 0 || name == "quit" {
			continue // it takes few arguments, or none that it looks at
		}
		call := slices.Concat([]string{name, name}, words)
		if strings.HasPrefix(name, "wp.") {
			call = append(call, "new")
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reply, err := c.Conn.Do(time.Minute, call...)
		testutil.NoError(t, err)
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; took > mostEach*args {
			t.Errorf("%s allocated %d KiB, and gave %.40s", name, took>>10, resptest.Text(reply))
		}
	}
	r.expectNothingHeld()
}

func TestInACrowdOnlyBusyConnectionsWaitInLine(t *testing.T) {
	r := start(t)
	busy, lone := r.dial(), r.dial()
	r.crowd.busy.Add(busyCrowd)
	r.crowd.turn <- struct{}{}
	busy.Send(string(resp.AppendCommand(nil, "ECHO", strings.Repeat("v", 4*busyInputBytes))))
	hosttest.Eventually(t, "it is in line", func() bool { return r.crowd.busy.Load() > busyCrowd })
	r.each(func(c *conn) {
		if c.commands.Load() > 0 {
			t.Error("a command ran out of turn")
		}
	})
	lone.Expect("PING", "+PONG")
	<-r.crowd.turn
	if reply := busy.Reply(); len(reply.Text) != 4*busyInputBytes {
		t.Errorf("it got %.40s", resptest.Text(reply))
	}
}
