package server

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// These are expected to fail, for rows of docs/reference/known-issues.md. They run in virtual time.

const homeRegion, farRegion = 0, 1

// talkTo returns a connection to a region's server, once that can decide.
func (c *virtualCluster) talkTo(region int) *resptest.Conn {
	ours, theirs := c.pipe(false)
	c.servers[region].admit(theirs, 0)
	conn := resptest.Wrap(c.t, ours)
	conn.Expect("INCRBY ready 0", ":0")
	return conn
}

func TestUnreadRepliesOfWritesWithoutAnIDKeepToTheirBound(t *testing.T) {
	const valueBytes, bound = 1 << 19, maxUnreadBytes + windowBytes
	var unread int64
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t, "")
		cluster.talkTo(homeRegion).Expect("SET page "+strings.Repeat("p", valueBytes), "+OK")
		server := cluster.servers[homeRegion]
		ours, theirs := net.Pipe()
		defer ours.Close()
		server.admit(theirs, 0)
		call := resp.AppendCommand(nil, "WP.DO", "page", "new", "ID", "*", "GETEX")
		go func() { _, _ = ours.Write(bytes.Repeat(call, bound/valueBytes*5/4)) }() // the node need not take it all
		time.Sleep(time.Second)
		unread = server.unread.Load()
	})
	testutil.ExpectFailure(t, unread > bound, fmt.Sprintf("one connection holds %d MiB of replies", unread>>20))
}

func TestADecisionChangesTheTTLOfAnyValueThatSetStored(t *testing.T) {
	var got string
	synctest.Test(t, func(t *testing.T) {
		conn := startVirtual(t, "").talkTo(homeRegion)
		expire := func(size int) string {
			conn.Expect("SET page "+strings.Repeat("p", size)+" EX 60", "+OK")
			return resptest.Text(conn.Do("EXPIRE", "page", "600", "GT"))
		}
		if got = expire(keycmd.MaxValueBytes); got != ":1" {
			t.Fatalf("at the limit, got %s", got)
		}
		got = expire(keycmd.MaxValueBytes + 1)
	})
	testutil.ExpectFailure(t, got == "-"+keycmd.ErrLargeValue.Error(), "it got "+got)
}
