package faults

import (
	"context"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/launch"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/test/faults/history"
)

func TestBadInput(t *testing.T) {
	t.Parallel()
	other := start(t, 1, 3)
	stranger := other.session(other.file.Nodes...)
	stranger.mustWrite(history.Set, "k")
	other.dev.Kill()

	r := start(t, 1, 3)
	l := r.startBookings(time.Second, noAborts)
	s := r.session(r.file.Nodes...)
	s.mustWrite(history.Set, "kept")
	flipped := []byte(s.token)
	flipped[10] = "AB"[strings.Count(s.token[10:11], "A")]

	type badInput struct{ bytes, prefix, cause string }
	encode := func(words ...string) string { return string(resp.AppendCommand(nil, words...)) }
	set := func(key, value, token, id string) string { return encode("WP.SET", key, value, token, "ID", id) }
	cases := []badInput{
		{set(strings.Repeat("k", keyspace.MaxKeyBytes+1), "bad", "new", "*"), "ERR", "limit"},
		{set("kept", strings.Repeat("v", keyspace.MaxValueBytes+1), "new", "*"), "ERR", "limit"},
		{encode(slices.Concat([]string{"MGET"}, names("k", keyspace.MaxKeysPerGet+1))...), "ERR", "limit"},
		{set("kept", "bad", "new", "yesterday"), "BADID", "server time"},
		{set("kept", "bad", "new", rawresp.NewID(-2*time.Minute)), "BADID", "server time"},
		{set("kept", "bad", "new", rawresp.NewID(time.Hour)), "BADID", "server time"},
		{encode("WP.SET", "kept", "bad", "new"), "ERR", "ID"},
		{encode("WP.SET", "kept", "bad", "new", "ID", "*", "EX", "-1"), "ERR", "expire"},
		{encode("WP.FILL", "kept", "bad", "new", "no-ticket"), "ERR", "ticket"},
		{encode("WP.GET", "kept"), "ERR", "arguments"},
		{"*2\r\n$3\r\nGET\r\n:1\r\n", "ERR", "Protocol"},
		{"*1\r\n$-7\r\n", "ERR", "Protocol"},
		{"*x\r\n", "ERR", "Protocol"},
		{"*3\r\n$3\r\nSET\r\n$4\r\nkept\r\n$1\r\nbad\r\n", "ERR", "Protocol"},
		{"*99999999999\r\n", "ERR", "Protocol"},
		{"*1\r\n$99999999999\r\n", "ERR", "Protocol"},
		{"SET kept \"bad\r\n", "ERR", "Protocol"},
	}
	for token, cause := range map[string]string{
		"": "empty", s.token + ".": "empty", string(flipped): "damaged", s.token[:len(s.token)-3]: "damaged", "<script>\x00": "damaged",
		strings.Repeat("A", 1<<20): "damaged", stranger.token: "another cluster", s.token + "." + stranger.token: "another cluster",
		r.tokenFromTheFuture(24 * time.Hour): "future",
	} {
		for _, command := range []string{
			encode("WP.GET", "kept", token), encode("WP.MGET", "kept", "k", token), encode("WP.MERGE", token),
			set("kept", "bad", token, "*"), encode("WP.DEL", "kept", token, "ID", "*"),
		} {
			cases = append(cases, badInput{command, "BADTOKEN", cause})
		}
	}
	for i, bad := range cases {
		c, err := r.pool.Dial(r.file.Nodes[i%3].Addr, patience)
		r.must(err)
		r.must(c.SetDeadline(time.Now().Add(patience)))
		_, err = io.WriteString(c, bad.bytes)
		r.must(err)
		sent := r.now()
		reply, err := c.Replies.Read()
		took := span{sent, r.now()}
		if outcome(reply, err) != bad.prefix || !strings.Contains(string(reply.Text), bad.cause) || r.overran("refusing", took, quickLimit) {
			t.Errorf("%.70q got %.200q (%v) after %v; want %s, naming %q", bad.bytes, reply.Text, err, took.length(), bad.prefix, bad.cause)
		}
		c.Close()
	}

	// The largest key and value that are allowed do work.
	s.padding = keyspace.MaxValueBytes - len(r.unique("v")) - 1
	s.mustWrite(history.Set, strings.Repeat("k", keyspace.MaxKeyBytes))
	l.finish()
}

func TestTooFewFailureDomainsAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, r.binary, "dev", "--dir", r.dir, "--nodes", "2", "--port", "29900").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "zone") {
		t.Errorf("a region of two nodes gave %v: %s", err, out)
	}

	// Nodes start in any order, so one that lacks zones says so and waits.
	log, err := os.Create(r.logPath("alone"))
	r.must(err)
	defer log.Close()
	cmd := exec.CommandContext(ctx, r.binary, "serve", "--region", "r", "--zone", "a", "--dir", t.TempDir(),
		"--listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0", "--http-listen", "127.0.0.1:0")
	cmd.Stderr = log
	r.must(cmd.Start())
	defer cmd.Wait() //nolint:errcheck // it is killed
	defer cancel()
	r.eventually("the node asks for an operator", func() bool { return strings.Contains(r.log("alone"), "waypoint init") })
	_, addr, _ := strings.Cut(r.log("alone"), "http_addr=")
	r.must(launch.Permit(ctx, node{HTTP: strings.Fields(addr)[0]}, ""))
	r.eventually("the node names what it lacks", func() bool { return strings.Contains(r.log("alone"), "3 different zones") })
}
