package compat

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// largeText is comparableText, without the order of a hash either. A large one has none, in either cache.
func largeText(words []string, reply resp.Value) string {
	unordered := func(v *resp.Value, step int) {
		var entries []string
		for entry := range slices.Chunk(v.Elems, step) {
			entries = append(entries, resptest.Text(resp.Value{Kind: v.Kind, Elems: entry}))
		}
		v.Elems = []resp.Value{{Kind: resp.Error, Text: []byte(strings.Join(slices.Sorted(slices.Values(entries)), " "))}}
	}
	switch name := words[0]; {
	case len(reply.Elems) == 0:
	case name == "HGETALL":
		unordered(&reply, 2)
	case name == "HKEYS", name == "HVALS":
		unordered(&reply, 1)
	case name == "HSCAN" || name == "ZSCAN":
		step := 2
		if strings.HasPrefix(words[len(words)-1], "NO") {
			step = 1
		}
		unordered(&reply.Elems[1], step)
	}
	return comparableText(words, reply)
}

func TestRandomCommandsOnTinyPagesMatchValkeys(t *testing.T) {
	valkey, g, onPages := startValkey(t), newGenerator(4), map[string]bool{}
	for round := range 1500 {
		runner, pages, names := keycmd.Runner{Sizes: keycmd.TinySizes}, map[keyspace.PageName][]byte{}, uint64(0)
		runner.Sizes.Large, runner.Sizes.Whole = 4, keycmd.MaxValueBytes // Valkey scans these in one step
		var state keycmd.State
		story := g.story(strconv.Itoa(round))
		for i, theirs := range pipeline(t, valkey, story) {
			words := story[i]
			onPages[words[0]] = onPages[words[0]] || state.Paged()
			reply, next, _ := runner.Run(nil, keycmd.Call{
				Command: keycmd.Command(slices.Concat(words[:1], words[2:])...), Now: stamp.Of(time.Now()),
				Page: func(name keyspace.PageName) []byte { return pages[name] }, NewCollection: func() uint64 { names++; return names },
			}, state)
			if got, want := largeText(words, readReply(reply, resp.V2)), largeText(words, theirs); got != want {
				t.Fatalf("the last of %q\n gave %q\n want %q", story[max(i-9, 0):i+1], got, want)
			}
			for _, page := range runner.Pages() {
				pages[page.Name] = page.Bytes
			}
			state = next
		}
	}
	for name, tried := range onPages {
		if !tried {
			t.Errorf("%s met no large collection", name)
		}
	}
}

// largeStory begins with a collection of some hundred pages, and reads it in each way that a client can.
func (g *generator) largeStory(key string) (story [][]string, named []int) {
	g.theme = 1 + g.IntN(len(shapes)-1)
	fill := []string{[]string{1: "HSET", "SADD", "ZADD", "RPUSH"}[g.theme], key}
	for i := range 600 {
		if name := fmt.Sprintf("%040d", i); g.theme == 1 || g.theme == 3 {
			fill = append(fill, strconv.Itoa(i-300), name)
		} else {
			fill = append(fill, name)
		}
	}
	story = [][]string{fill}
	for theme := g.theme; len(story) < 60; g.theme = theme {
		words := g.command(key)
		spec := keycmd.Find([]byte(words[0]))
		switch way := g.IntN(4); {
		case strings.HasSuffix(words[0], "SCAN"): // Valkey takes several steps
		case strings.Contains(strings.Join(words, " "), "LIMIT -"): // it gives nothing of a small set, but counts from the end of a large one
		case spec.Writes || way == 0 || slices.Contains(strings.Fields("SMEMBERS HGETALL HKEYS HVALS TTL PTTL EXPIRETIME PEXPIRETIME"), words[0]):
			story = append(story, words)
		case way == 1:
			story = append(story, []string{"MULTI"}, words, []string{"EXISTS", "other"}, words, []string{"EXEC"})
		case way == 2:
			story = append(story, slices.Concat([]string{"EVAL_RO", "return redis.pcall(unpack(ARGV))", "2", "other{" + key + "}", key}, words))
		default:
			story, named = append(story, words), append(named, len(story))
		}
	}
	return story, named
}

// The fourth node has no replica, so it reads excerpts.
func TestRandomCommandsOnLargeCollectionsMatchValkeys(t *testing.T) {
	cluster, valkey, g := devtest.Start(t, devtest.Options{Nodes: 4, NoRace: true}), startValkey(t), newGenerator(5)
	const wanted = 3000
	for round, compared := 0, 0; compared < wanted; round++ {
		if round == wanted/5 {
			t.Fatalf("so many commands timed out that only %d were compared", compared)
		}
		story, withToken := g.largeStory(strconv.Itoa(round))
		c := resptest.Dial(t, cluster.Node([]string{"us-east-1", "us-east-4"}[round%2]).Addr)
		var ours []resp.Value
		for _, at := range withToken {
			ours = append(ours, pipeline(t, c, story[len(ours):at])...)
			read := pipeline(t, c, [][]string{slices.Concat([]string{"WP.READ", story[at][1], string(c.Do("WP.TOKEN").Text), story[at][0]}, story[at][2:])})[0]
			if len(read.Elems) == 2 {
				read = read.Elems[1]
			}
			ours = append(ours, read)
		}
		ours = append(ours, pipeline(t, c, story[len(ours):])...)
		theirs := pipeline(t, valkey, story)
		if c.Close(); slices.ContainsFunc(ours, func(reply resp.Value) bool { return timedOut.Match(reply.Text) }) {
			continue
		}
		for i, words := range story {
			got, want := largeText(words, ours[i]), largeText(words, theirs[i])
			if words[0] == "EVAL_RO" {
				got, want = withoutLuasWords(ours[i]), withoutLuasWords(theirs[i])
			}
			if got != want {
				t.Fatalf("the last of %.200q\n gave %.300q\n want %.300q", story[max(i-9, 1):i+1], got, want)
			}
		}
		compared += len(story)
	}
}
