package main

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// caller is one session. Each of its writes has an ID, so that a busy machine cannot make it happen twice.
type caller struct {
	t     *testing.T
	token string
	calls int
}

// call sends a command that has TOKEN and perhaps ID for those words, and returns what follows the reply's token.
func (s *caller) call(c *resptest.Conn, words ...string) (rest []resp.Value) {
	s.t.Helper()
	now := c.Do("TIME").Elems
	s.calls++
	words = slices.Clone(words)
	words[slices.Index(words, "TOKEN")] = s.token
	if at := slices.Index(words, "ID"); at >= 0 {
		words = slices.Insert(words, at+1, fmt.Sprintf("%s%06s-%016x", now[0].Text, now[1].Text, s.calls))
	}
	var reply resp.Value
	testutil.Eventually(s.t, fmt.Sprint(words), func() bool {
		reply = c.Do(words...)
		return !resptest.Retryable(reply)
	})
	if err := reply.Err(); err != nil {
		s.t.Errorf("%q: %v", words, err)
		return []resp.Value{reply, reply}
	}
	if len(reply.Elems) > 0 {
		reply, rest = reply.Elems[0], reply.Elems[1:]
	}
	s.token = string(reply.Text)
	return rest
}

// do runs a command of Redis's. A bare SET or DEL is blind, and any other is a decision.
func (s *caller) do(c *resptest.Conn, command string) {
	s.t.Helper()
	words := strings.Split(command, " ")
	if words[0] == "SET" && len(words) == 3 || words[0] == "DEL" {
		s.call(c, slices.Concat([]string{"WP." + words[0]}, words[1:], []string{"TOKEN", "ID"})...)
	} else {
		s.call(c, append([]string{"WP.DO", words[1], "TOKEN", "ID", words[0]}, words[2:]...)...)
	}
}

// bothCaches is a client that writes to an old cache and then to a cluster.
type bothCaches struct {
	caller
	old     *resptest.Conn
	url     string
	cluster *devtest.Cluster
	regions []*resptest.Conn
}

func startBothCaches(t *testing.T, regions int) *bothCaches {
	b := &bothCaches{caller: caller{t: t, token: "new"}, cluster: devtest.Start(t, devtest.Options{Regions: regions, NoDelay: true, NoRace: true})}
	b.old, b.url = startValkey(t)
	for _, name := range []string{"us-east-1", "us-west-1"}[:regions] {
		b.regions = append(b.regions, resptest.Dial(t, b.cluster.Node(name).Addr))
	}
	return b
}

func (b *bothCaches) changeOld(commands ...string) {
	for _, command := range commands {
		b.old.Do(strings.Fields(command)...)
	}
}

func (b *bothCaches) change(region int, commands ...string) {
	for _, command := range commands {
		b.changeOld(command)
		b.do(b.regions[region], command)
	}
}

// migrate runs an import. While each reply of the old cache is on its way, it calls meanwhile with what was asked.
func (b *bothCaches) migrate(meanwhile func(asked string), flags ...string) (string, error) {
	socket := filepath.Join(b.t.TempDir(), "socket")
	listener := testutil.Must(net.Listen("unix", socket))
	var pumps sync.WaitGroup
	var mu sync.Mutex
	pumps.Go(func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far := testutil.Must(net.Dial("unix", strings.TrimPrefix(b.url, "unix://")))
			var asked string
			pump := func(to, from net.Conn, see func(text string)) {
				defer to.Close()
				_, _ = io.Copy(to, io.TeeReader(from, observer(func(text string) {
					mu.Lock()
					defer mu.Unlock()
					see(text)
				}))) // either end may hang up
			}
			pumps.Go(func() { pump(far, near, func(text string) { asked += text }) })
			pumps.Go(func() { pump(near, far, func(string) { meanwhile(asked); asked = "" }) })
		}
	})
	defer pumps.Wait()
	defer listener.Close()
	return waypoint(b.t, append([]string{"import", "--dir", b.cluster.Dir(), "--from", "unix://" + socket}, flags...)...)
}

type observer func(text string)

func (see observer) Write(p []byte) (int, error) {
	see(string(p))
	return len(p), nil
}

// difference describes how the old cache and a key's home differ. Tests give deadlines that are whole hours.
func (b *bothCaches) difference(key string) string {
	state := func(ask func(command string) resp.Value) string {
		kind := string(ask("TYPE " + key).Text)
		read := map[string]string{"hash": "HGETALL %s", "set": "SMEMBERS %s", "zset": "ZRANGE %s 0 -1 WITHSCORES", "list": "LRANGE %s 0 -1", "string": "GET %s", "none": "GET %s"}
		value := ask(fmt.Sprintf(read[kind], key))
		var items []string
		for i, item := range value.Elems {
			if items = append(items, string(item.Text)); kind == "hash" && i%2 == 1 {
				items = append(items[:len(items)-2], string(value.Elems[i-1].Text)+"="+string(item.Text))
			}
		}
		if kind == "hash" || kind == "set" {
			slices.Sort(items)
		}
		return fmt.Sprint(kind, " ", string(value.Text), items, " until ", (ask("EXPIRETIME "+key).Int+1800)/3600)
	}
	theirs := state(func(command string) resp.Value { return b.old.Do(strings.Fields(command)...) })
	b.call(b.regions[0], "WP.SYNC", "TOKEN", "ALL")
	ours := state(func(command string) resp.Value {
		return b.call(b.regions[0], append([]string{"WP.READ", key, "TOKEN", strings.Fields(command)[0]}, strings.Fields(command)[2:]...)...)[0]
	})
	if ours == theirs {
		return ""
	}
	return fmt.Sprintf("%s is %s, and in the old cache %s", key, ours, theirs)
}

// farHour returns a deadline in Unix seconds.
func farHour(n int) string { return strconv.Itoa((1_000_000 + n) * 3600) }
