package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

// converse takes lines of "commands => replies", each list parted by "; ". The commands of a line are
// pipelined, on a second connection if it begins with "2 ". A reply need only begin as wanted.
// A decision that has timed out cannot be repeated, so the story then starts again with "@" as other keys.
func converse(r *rig, story string) {
	r.t.Helper()
	for try := range 20 {
		if converseOnce(r, strings.ReplaceAll(story, "@", fmt.Sprint(rawresp.NewID(0), try))) {
			return
		}
	}
	r.t.Error("a command timed out in every try")
}

func converseOnce(r *rig, story string) (finished bool) {
	r.t.Helper()
	conns := map[bool]*resptest.Conn{false: r.dial(), true: r.dial()}
	for line := range strings.Lines(strings.TrimSpace(story)) {
		line, second := strings.CutPrefix(strings.TrimSpace(line), "2 ")
		commands, replies, _ := strings.Cut(line, " => ")
		conns[second].Send(strings.ReplaceAll(commands, "; ", "\n") + "\n")
		for want := range strings.SplitSeq(replies, "; ") {
			reply := conns[second].Reply()
			got := resptest.Text(reply)
			if strings.HasPrefix(commands, "WP.") {
				got = afterToken(reply)
			}
			if ranOutOfTime(got) {
				return false
			}
			if !strings.HasPrefix(got, want) {
				r.t.Errorf("%.200s gave %.200s; want %s", commands, got, want)
			}
		}
	}
	return true
}

func TestADecisionHappensOnceForItsID(t *testing.T) {
	c, id := start(t).dial(), rawresp.NewID(0)
	var session string
	for range 2 {
		reply := c.Do("WP.DO", "cart", "new", "ID", id, "hincrby", "bags", "2")
		if afterToken(reply) != "*[:2]" {
			t.Fatalf("got %s", resptest.Text(reply))
		}
		session = string(reply.Elems[0].Text)
	}
	for command, want := range map[string]string{
		"WP.READ cart T HGETALL":   "*[*[$bags $2]]",
		"WP.READ none T HLEN":      "*[:0]",
		"WP.READ cart T SCARD":     "*[-WRONGTYPE",
		"WP.READ cart T HDEL bags": "-ERR HDEL may write",
		"WP.GET cart T":            "-WRONGTYPE",
		"WP.LOAD cart T":           "-WRONGTYPE",
		"WP.MGET cart T":           "*[_]",
		"WP.DO cart T ID * INCR":   "*[-WRONGTYPE",
		"WP.DO cart T INCR":        "-ERR a write needs ID",
		"WP.DO cart T ID *":        "-ERR wrong number of arguments",
		"WP.DO cart T ID * HSET f": "-ERR wrong number of arguments for 'hset'",
		"WP.DO cart T ID * WHAT":   `-ERR "WHAT" is not a command on a key`,
		"WP.DO cart T ID * EVAL":   "-ERR wrong number of arguments for 'eval'",

		"WP.DO cart T ID * EVAL return(redis.call('HGET',KEYS[1],ARGV[1])) bags": "*[$2]",
	} {
		if got := afterToken(c.Do(strings.Fields(strings.Replace(command+" ", " T ", " "+session+" ", 1))...)); !strings.HasPrefix(got, want) {
			t.Errorf("%s gave %s; want %s", command, got, want)
		}
	}
}

func TestNoCommandOnStringsShowsOrEndsAHash(t *testing.T) {
	r := start(t)
	for _, size := range []int{1, 2 * smallBytes} {
		converse(r, fmt.Sprintf(`
			EVAL "return redis.call('HSET', KEYS[1], 'f', 'v', 'pad', ('x'):rep(%d))" 1 @ => :2
			GET @; GET none => -WRONGTYPE; _
			MGET @ none; STRLEN @; TYPE @; HGET @ f; GET @; EXISTS @ => *[_ _]; -WRONGTYPE; +hash; $v; -WRONGTYPE; :1
			GETRANGE @ 0 -1; GETEX @; GETEX @ EX 900; GETEX @ EXAT 1 => -WRONGTYPE; -WRONGTYPE; -WRONGTYPE; -WRONGTYPE
			TTL @; EXPIREAT @ 4000000000; EXPIRETIME @; HSTRLEN @ pad => :-1; :1; :4000000000; :%[1]d
			SCAN 0 MATCH @ COUNT 9999 TYPE string; SCAN 0 MATCH @ COUNT 9999 TYPE hash => *[$0 *[]]; *[$0 *[$@]]
			SET @ v; TYPE @; HLEN @ => +OK; +string; -WRONGTYPE`, size))
	}
}

func TestALargeHashIsReadWithAToken(t *testing.T) {
	c, pad := start(t).dial(), strings.Repeat("x", 2*smallBytes)
	session := string(c.Do("WP.DO", "k", "new", "ID", rawresp.NewID(0), "HSET", "pad", pad, "f", "v").Elems[0].Text)
	for field, want := range map[string]string{"f": "v", "pad": pad} {
		if got := afterToken(c.Do("WP.READ", "k", session, "HGET", field)); got != "*[$"+want+"]" {
			t.Errorf("%s is %.50s", field, got)
		}
	}
	session = string(c.Do("WP.DO", "k", session, "ID", rawresp.NewID(0), "EXPIREAT", "4000000000").Elems[0].Text)
	if got := afterToken(c.Do("WP.READ", "k", session, "EXPIRETIME")); got != "*[:4000000000]" {
		t.Errorf("the deadline is %s", got)
	}
	c.Expect("WP.GET k "+session, "-WRONGTYPE")
}

func TestWatchGuardsItsTransaction(t *testing.T) {
	converse(start(t), `
		WATCH @; MULTI; SET @ 1; INCR @; EXEC => +OK; +OK; +QUEUED; +QUEUED; *[+OK :2]
		WATCH @; WATCH @ => +OK; +OK
		2 SET @ 2 => +OK
		MULTI; INCR @; EXEC; GET @ => +OK; +QUEUED; _; $2
		WATCH @; UNWATCH => +OK; +OK
		2 INCR @ => :3
		MULTI; INCR @; EXEC => +OK; +QUEUED; *[:4]
		WATCH @ other; MULTI; SET @ 0; EXEC => -ERR; +OK; -ERR; -EXECABORT
		WATCH @; WATCH other; WATCH @; MULTI; EXEC => +OK; -ERR; -ERR; +OK; -EXECABORT
		WATCH other; MULTI; SET @ 0; EXEC; GET @ => +OK; +OK; -ERR; -EXECABORT; $4`)
}

func TestOnlyReadsOrOnlyBlindWritesMaySpanTags(t *testing.T) {
	converse(start(t), `
		MULTI; SET @a 1; INCR @b; EXEC => +OK; +QUEUED; -ERR the keys of a script, a WATCH, or; -EXECABORT
		MULTI; INCR @a; DEL @a @b; EXEC => +OK; +QUEUED; -ERR the keys of a script, a WATCH, or; -EXECABORT
		MSETNX @a 1 @b 2; EVAL "return 1" 2 @a @b; EXISTS @a @b => -ERR the keys of a script; -ERR the keys of a script; :0
		MULTI; SADD @a x; INCR @a; EVAL "return redis.call('SCARD', KEYS[1])" 1 @a; EXEC => +OK; +QUEUED; +QUEUED; +QUEUED; *[:1 -WRONGTYPE
		MULTI; EXPIRE @a 900; SET @b 1; EXEC => +OK; +QUEUED; +QUEUED; -ERR a transaction across hash tags
		MULTI; EXPIRE @a 900; PERSIST @a; EXEC => +OK; +QUEUED; +QUEUED; *[:1 :1]
		MULTI; SMEMBERS @a; GET @b; EXISTS @a @b; EXEC => +OK; +QUEUED; +QUEUED; +QUEUED; *[*[$x] _ :1]`)
}

func TestKeysOfOneTagAreDecidedTogether(t *testing.T) {
	many := strings.Repeat(" {@}# 1", keycmd.MaxKeys)
	for i := range keycmd.MaxKeys {
		many = strings.Replace(many, "#", fmt.Sprint(i), 1)
	}
	converse(start(t), fmt.Sprintf(`
		HOLDALL {@}a ada 900000 {@}b; HOLDALL {@}c bo 0 {@}b; MGET {@}a {@}b {@}c; PERSIST {@}b => :1; :0; *[$ada $ada _]; :1
		WATCH {@}a {@}c; WATCH @; MULTI; INCR @; DEL {@}a {@}c; EXEC => +OK; +OK; +OK; +QUEUED; +QUEUED; *[:1 :1]
		WATCH {@}a {@}c => +OK
		2 SET {@}c 1 => +OK
		MULTI; SET {@}a 1; EXEC; EXISTS {@}a => +OK; +QUEUED; _; :0
		RENAME {@}b {@}d; RENAMENX {@}d {@}c; RENAME {@}b {@}d; RENAME {@}d other => +OK; :0; -ERR no such key; -ERR the keys
		EVAL_RO "return redis.call('MGET', KEYS[1], KEYS[2])" 2 {@}c {@}d => *[$1 $ada]
		EVAL_RO "return redis.call('GET', KEYS[1] .. 'c')" 1 {@} => -ERR the script or command must declare
		EVAL "return redis.call('INCR', KEYS[1] .. 'c')" 1 {@}; INCR {@}c => :2; :3
		MSETNX %[1]s @ 1; MSETNX %[1]s => -ERR a script, a WATCH, or whatever reads and writes in one step may use up to 16; :1
		EVAL "for i = 1, 16 do redis.call('DEL', KEYS[1] .. i) end" 1 {@}; EXISTS {@}1 => -ERR a script, a WATCH, or whatever reads and writes in one step may use up to 16; :1
		EVAL "for i = 1, 2 do redis.call('SET', KEYS[i], ('0'):rep(%[2]d)) end" 2 {@}0 {@}1; STRLEN {@}0 => -ERR the values would add up; :1
		EVAL "redis.call('SET', ARGV[1] .. KEYS[1], 1)" 1 {@} %[3]q => -ERR a key is reserved`, many, keycmd.MaxValueBytes/2+1, keyspace.ReservedPrefix))
}

func TestADecisionWithAnIDMayHaveSeveralKeys(t *testing.T) {
	c, id := start(t).dial(), rawresp.NewID(0)
	const move = "return {redis.call('DECR', KEYS[1]), redis.call('INCR', KEYS[2])}"
	for range 2 {
		if got := afterToken(c.Do("WP.DO", "{7}:from", "new", "ID", id, "WITH", "1", "{7}:to", "EVAL", move)); got != "*[*[:-1 :1]]" {
			t.Errorf("got %s", got)
		}
	}
	for _, bad := range []string{"WITH", "WITH 1", "WITH 2 a EVAL", "WITH -1 EVAL x", "WITH 1 {7}:to INCR", "WITH 1 other EVAL return", "RENAME other"} {
		c.Expect("WP.DO {7}:from new ID * "+bad, "-ERR")
	}
}

func TestAnOversizedValueFailsOnlyItsOwnCommandOfAPipeline(t *testing.T) {
	converse(start(t), fmt.Sprintf(`
		INCR @; EVAL "redis.call('APPEND', KEYS[1], ('0'):rep(%d))" 1 @; INCR @; EXPIRE @ 900 => :1; -ERR the value would be over; :2; :1`, keycmd.MaxValueBytes))
}

func TestScriptsAreKeptByTheirDigests(t *testing.T) {
	converse(start(t), strings.ReplaceAll(`
		SCRIPT FLUSH; EVALSHA # 0; SCRIPT LOAD "return 1"; SCRIPT EXISTS # x => +OK; -NOSCRIPT; $#; *[:1 :0]
		INCR @; EVALSHA # 0; EVALSHA # 1 @; EVALSHA_RO # 1 @ => :1; :1; :1; :1
		EVAL_RO "return redis.call('GET', KEYS[1])" 1 @; EVAL_RO "redis.call('DEL', KEYS[1])" 1 @ => $1; -ERR Write commands are not allowed
		EVAL "redis.call('DEL', ARGV[1])" 0 @; EVAL "return +" 0; EVAL "" 1; EVAL "" -1 => -ERR the script or command must declare; -ERR Error compiling; -ERR Number; -ERR Number
		EVAL "redis.call('DEL', KEYS[1]) while true do end" 1 @; GET @ => -ERR the transaction or script has used up; $1`,
		"#", "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"))
}

func TestARefusedWatchStopsOneTransaction(t *testing.T) {
	converse(start(t), `
		WATCH; MULTI; SET @ 0; EXEC; GET @ => -ERR wrong number; +OK; -ERR; -EXECABORT; _
		WATCH a b; WATCH @; MULTI; SET @ 1; EXEC; GET @ => -ERR; +OK; +OK; +QUEUED; _; _
		WATCH @; MULTI; SET @ 2; EXEC => +OK; +OK; +QUEUED; *[+OK]
		WATCH `+strings.Repeat("k", keyspace.MaxKeyBytes+1)+`; WATCH @; MULTI; SET @ 3; EXEC => -ERR; +OK; +OK; +QUEUED; _
		WATCH @; MULTI; INCR @; EXEC => +OK; +OK; +QUEUED; *[:3]`)
}
