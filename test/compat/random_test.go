package compat

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// shapes has, for each type, the commands on one key without that key. A word in lower case is
// drawn from choices. After "?" it may be left out, and after "+" it may be repeated.
// TTLs lie far apart, so that no reply depends on when a command runs.
var shapes = []string{
	`SET word ?condition ?GET ?lifetime; SET number; SETNX number; MSETNX word; MSET number; SETEX 900000 word; PSETEX 900000000 word
	GET; MGET; GETSET word; GETDEL; GETEX ?lifetime; DELIFEQ word; APPEND word; STRLEN; GETRANGE index index
	INCR; DECR; INCRBY number; DECRBY number; INCRBYFLOAT decimal`,
	`HSET +pair; HMSET +pair; HSETNX pair; HGET word; HMGET +word; HDEL +word; HGETALL; HKEYS; HVALS; HLEN; HEXISTS word
	HSTRLEN word; HINCRBY word number; HINCRBYFLOAT word decimal; HSCAN 0 ?match ?NOVALUES; HSET pair word`,
	`SADD +word; SADD +word; SREM +word; SMEMBERS; SISMEMBER word; SMISMEMBER +word; SCARD; SPOP all; SSCAN 0 ?match`,
	`ZADD +scored; ZADD ?flag ?flag +scored; ZADD ?flag INCR scored; ZINCRBY scored; ZREM +word; ZSCORE word; ZMSCORE +word; ZCARD
	ZCOUNT bound bound; ZRANK word; ZREVRANK word; ZRANGE index index ?REV ?WITHSCORES; ZRANGE index index limit
	ZRANGE bound bound BYSCORE ?REV ?limit ?WITHSCORES; ZREVRANGE index index ?WITHSCORES; ZRANGEBYSCORE bound bound ?limit ?WITHSCORES
	ZREVRANGEBYSCORE bound bound ?WITHSCORES ?limit; ZREMRANGEBYRANK index index; ZREMRANGEBYSCORE bound bound
	ZPOPMIN ?index; ZPOPMAX ?index; ZSCAN 0 ?match ?NOSCORES`,
	`LPUSH +word; RPUSH +word; LPUSHX +word; RPUSHX +word; LPOP ?index; RPOP ?index; LLEN; LINDEX index; LRANGE index index
	LSET index word; LREM index word; LTRIM index index`,
}

const anyTypeShapes = `DEL; UNLINK; EXISTS; TYPE; PERSIST; TTL; PTTL; EXPIRETIME; PEXPIRETIME; EXPIRE 900000 ?NX; PEXPIRE -1 ?flag
	EXPIREAT second ?flag ?flag; PEXPIREAT 4000000001000 ?flag`

var choices = map[string][]string{
	"word":      {"a", "b", "c", "d", "ab", "1", "2", "", "é\r\n", "e", "f", "g"},
	"number":    {"1", "-1", "0", "7", "42", "9223372036854775807", "-9223372036854775808", "+1", "01", "1.5", "x"},
	"decimal":   {"1", "0.1", "-0.2", "3.0e3", "1e-7", ".5", "1e20", "inf", "nan", "x", ""},
	"score":     {"1", "2", "2", "-3", "0", "0.1", "1.5e-7", "0.00012345", "1e21", "1234567890.1234567", "1799486734.5", "12345678e12", "inf", "-inf", "nan", "x"},
	"bound":     {"-inf", "-inf", "+inf", "+inf", "1", "(1", "2", "(2", "0", "1e9", "x"},
	"index":     {"0", "0", "1", "2", "5", "-1", "-1", "-2", "-100", "100", "x"},
	"all":       {"1000", "0", "-1", "x"},
	"second":    {"4000000000", "4000000001", "4000000002", "1", "x"},
	"flag":      {"NX", "XX", "GT", "LT", "CH"},
	"condition": {"NX", "XX", "IFEQ word", "IFEQ 1", "NX XX", "NX IFEQ 1"},
	"lifetime":  {"EX 900000", "PX 900000000", "EXAT second", "PXAT 4000000001000", "KEEPTTL", "PERSIST", "EX 0", "EX", "EX 900000 KEEPTTL"},
	"pair":      {"word word", "word number"},
	"scored":    {"score word"},
	"limit":     {"LIMIT index index"},
	"match":     {"MATCH a*", "MATCH [b-e]", "COUNT 1000", "COUNT 0"},
}

// generator draws commands, mostly of one type for a while.
type generator struct {
	*rand.Rand
	theme int
}

func newGenerator(seed uint64) *generator { return &generator{Rand: rand.New(rand.NewPCG(seed, 47))} }

func (g *generator) pick(among []string) string { return among[g.IntN(len(among))] }

func (g *generator) command(key string) []string {
	group := shapes[g.theme]
	switch roll := g.IntN(100); {
	case roll < 2:
		g.theme = g.IntN(len(shapes))
		return []string{"DEL", key}
	case roll < 8:
		group = g.pick(shapes)
	case roll < 20:
		group = anyTypeShapes
	}
	shape := g.pick(strings.FieldsFunc(group, func(r rune) bool { return r == ';' || r == '\n' }))
	return slices.Insert(g.expand(shape), 1, key)
}

func (g *generator) expand(shape string) (words []string) {
	for word := range strings.FieldsSeq(shape) {
		times := 1
		switch word[0] {
		case '?':
			word, times = word[1:], g.IntN(2)
		case '+':
			word, times = word[1:], []int{1, 1, 2, 3, 12}[g.IntN(5)]
		}
		for range times {
			if choices[word] == nil {
				words = append(words, word)
			} else if choice := g.pick(choices[word]); strings.Contains(choice, " ") {
				words = append(words, g.expand(choice)...)
			} else {
				words = append(words, choice)
			}
		}
	}
	return words
}

// comparableText returns a reply without what may rightly differ: the order of a set, and the age of a TTL.
func comparableText(words []string, reply resp.Value) string {
	switch words[0] {
	case "SMEMBERS", "SPOP", "SSCAN":
		sortDeep(reply)
	case "TTL", "PTTL":
		reply.Int = min(reply.Int, 1)
	case "EXPIRETIME", "PEXPIRETIME":
		if !strings.HasPrefix(resptest.Text(reply), ":400000000") {
			reply.Int = min(reply.Int, 1)
		}
	}
	return resptest.Text(reply)
}

func readReply(reply keycmd.Reply, v resp.Version) resp.Value {
	return testutil.Must(resp.NewReaderSize(strings.NewReader(string(reply.AppendRESP(nil, v))), 1024).Read())
}

// pipeline sends commands together, and returns their replies.
func pipeline(t *testing.T, c *resptest.Conn, commands [][]string) (replies []resp.Value) {
	if err := c.Conn.Send(time.Minute, commands...); err != nil {
		t.Fatal(err)
	}
	for range commands {
		replies = append(replies, c.Reply())
	}
	return replies
}

// story returns commands that begin on an absent key.
func (g *generator) story(key string) [][]string {
	commands := [][]string{{"DEL", key}}
	for range 100 {
		commands = append(commands, g.command(key))
	}
	return commands
}

func TestRandomCommandsOnOneKeyMatchValkeys(t *testing.T) {
	valkey, g, unused := startValkey(t), newGenerator(1), map[string]bool{}
	for _, spec := range keycmd.Specs() {
		unused[strings.ToUpper(spec.Name)] = true
	}
	for _, name := range []string{"PUT", "WP.PART", "HOLDALL", "RENAME", "RENAMENX"} { // Valkey lacks three, and the others take two keys
		delete(unused, name)
	}
	for round := range 1000 {
		var runner keycmd.Runner
		var state keycmd.State
		version, story := resp.Version(2+round%2), g.story(strconv.Itoa(round))
		valkey.Do("HELLO", strconv.Itoa(int(version)))
		for i, theirs := range pipeline(t, valkey, story) {
			words := story[i]
			delete(unused, words[0])
			call := keycmd.Call{Command: keycmd.Command(slices.Concat(words[:1], words[2:])...), Now: stamp.Of(time.Now())}
			reply, next, changed := runner.Run(nil, call, state)
			if got, want := comparableText(words, readReply(reply, version)), comparableText(words, theirs); got != want {
				t.Fatalf("RESP%d %q on the %s %q\n gave %q\n want %q", version, words, state.Type, state.Value, got, want)
			}
			if changed {
				state = next
			}
		}
	}
	if len(unused) > 0 {
		t.Errorf("these commands were not tried: %v", unused)
	}
}

// Some of a story's commands are in a transaction, and the fourth node forwards everything.
func TestRandomPipelinesMatchValkeys(t *testing.T) {
	cluster, valkey, g := devtest.Start(t, devtest.Options{Nodes: 4, NoRace: true}), startValkey(t), newGenerator(2)
	const wanted = 6000
	compared, kept := 0, map[string]*resptest.Conn{}
	for round := 0; compared < wanted; round++ {
		if round == wanted/5 {
			t.Fatalf("so many commands timed out that only %d were compared", compared)
		}
		node, key := []string{"us-east-1", "us-east-4"}[round/2%2], strconv.Itoa(round)
		if kept[node] == nil {
			kept[node] = resptest.Dial(t, cluster.Node(node).Addr)
		}
		story := slices.Insert(g.story(key), 0, []string{"HELLO", strconv.Itoa(2 + round%2)})
		story = slices.Insert(story, 50, g.transaction(key)...)
		ours, theirs := pipeline(t, kept[node], story), pipeline(t, valkey, story)
		if slices.ContainsFunc(ours, func(reply resp.Value) bool { return timedOut.Match(reply.Text) }) {
			kept[node].Close()
			delete(kept, node)
		}
		// A command that has timed out may or may not have run, so it ends its story.
		for i := 1; i < len(story) && !timedOut.Match(ours[i].Text); i++ {
			if got, want := comparableText(story[i], ours[i]), comparableText(story[i], theirs[i]); got != want {
				t.Fatalf("the last of %q\n gave %q\n want %q", story[max(i-9, 0):i+1], got, want)
			}
			compared++
		}
	}
}

// onSeveral returns a command on some of a tag's keys.
func (g *generator) onSeveral(keys []string) []string {
	if g.IntN(2) == 0 {
		for {
			words := g.command(g.pick(keys))
			if !slices.Contains(strings.Fields("SMEMBERS SPOP SSCAN TTL PTTL EXPIRETIME PEXPIRETIME EXPIREAT"), words[0]) && (words[0] != "SET" || len(words) == 3) {
				return words
			}
		}
	}
	words := g.expand(g.pick([]string{"RENAME @ @", "RENAMENX @ @", "DEL @ +@", "EXISTS @ +@", "MGET @ +@", "MSET @ word @ number", "MSETNX @ word @ word"}))
	for i, word := range words {
		if word == "@" {
			words[i] = g.pick(keys)
		}
	}
	return words
}

// Each round's commands are on keys of two tags, which are made side by side: alone, in transactions and in scripts.
func TestRandomCommandsOnSeveralKeysMatchValkeys(t *testing.T) {
	cluster, valkey, g := devtest.Start(t, devtest.Options{Nodes: 4, NoRace: true}), startValkey(t), newGenerator(3)
	const wanted, script = 10000, "return redis.pcall(unpack(ARGV))"
	for round, compared := 0, 0; compared < wanted; round++ {
		if round == wanted/10 {
			t.Fatalf("so many commands timed out that only %d were compared", compared)
		}
		var story [][]string
		for range 60 {
			tag := fmt.Sprint(round, g.pick([]string{"x", "y"}))
			keys := []string{tag, "{" + tag + "}a", "b{" + tag + "}"}
			switch words := g.onSeveral(keys); g.IntN(6) {
			case 0:
				story = append(story, []string{g.pick([]string{"WATCH", "EXISTS"}), keys[1], keys[0]}, []string{"MULTI"}, words, g.onSeveral(keys), []string{"EXEC"})
			case 1:
				declared := keys[:1+g.IntN(len(keys))]
				story = append(story, slices.Concat([]string{"EVAL", script, strconv.Itoa(len(declared))}, declared, words))
			default:
				story = append(story, words)
			}
		}
		c := resptest.Dial(t, cluster.Node([]string{"us-east-1", "us-east-4"}[round%2]).Addr)
		ours, theirs := pipeline(t, c, story), pipeline(t, valkey, story)
		if c.Close(); slices.ContainsFunc(ours, func(reply resp.Value) bool { return timedOut.Match(reply.Text) }) {
			continue
		}
		for i := range story {
			if got, want := withoutLuasWords(ours[i]), withoutLuasWords(theirs[i]); got != want {
				t.Fatalf("the last of %q\n gave %q\n want %q", story[max(i-9, 0):i+1], got, want)
			}
		}
		compared += len(story)
	}
}

var timedOut = regexp.MustCompile(`\b(TRYAGAIN|TIMEOUT|BUSY|CLUSTERDOWN|MASTERDOWN|READONLY) `)

// transaction leaves out the replies that comparableText must adjust, and the commands that Waypoint
// checks as it queues them, so that a bad option aborts the whole.
func (g *generator) transaction(key string) [][]string {
	commands := [][]string{{g.pick([]string{"WATCH", "EXISTS"}), key}, {"MULTI"}}
	for n := 3 + g.IntN(4); len(commands) < n; {
		words := g.command(key)
		if !slices.Contains(strings.Fields("SMEMBERS SPOP SSCAN TTL PTTL EXPIRETIME PEXPIRETIME EXPIREAT"), words[0]) && (words[0] != "SET" || len(words) == 3) {
			commands = append(commands, words)
		}
	}
	return append(commands, []string{"EXEC"})
}
