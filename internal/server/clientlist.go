package server

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// listed is what other goroutines may know of a connection, for CLIENT LIST.
type listed struct {
	// opened and heard are the server's uptime at the connection's start and latest input.
	opened    time.Duration
	heard     atomic.Int64
	localAddr net.Addr
	identity  atomic.Pointer[identity]
}

// identity is what a client has said of itself.
type identity struct {
	name    string
	version resp.Version
}

// relist follows a change of the connection's name or protocol.
func (c *conn) relist() { c.listed.identity.Store(&identity{c.name, c.version}) }

// appendListing appends the connection's line. Any goroutine may call it.
func (c *conn) appendListing(dst []byte) []byte {
	now, who, user := c.server.uptime(), c.listed.identity.Load(), ""
	if u := c.user.Load(); u != nil {
		user = u.Name
	}
	idle := now - max(time.Duration(c.listed.heard.Load()), c.listed.opened)
	return fmt.Appendf(dst, "id=%d addr=%s laddr=%s name=%s age=%d idle=%d flags=N db=0 omem=%d user=%s resp=%d tot-cmds=%d\n",
		c.id, c.addr, c.listed.localAddr, who.name, (now-c.listed.opened)/time.Second, idle/time.Second, c.unread.Load(), user, who.version, c.commands.Load())
}

func (c *conn) clientList() error {
	bytes := 0
	c.server.each(func(other *conn) { bytes += listingBytes + len(other.listed.identity.Load().name) })
	return c.inRoomFor(bytes, c.appendClients)
}

// listingBytes is about a connection's line, without its name.
const listingBytes = 192

func (c *conn) appendClients() {
	var all []*conn
	c.server.each(func(other *conn) { all = append(all, other) })
	slices.SortFunc(all, func(a, b *conn) int { return cmp.Compare(a.id, b.id) })
	var text []byte
	for _, other := range all {
		text = other.appendListing(text)
	}
	c.out = c.version.AppendVerbatim(c.out, string(text))
}
