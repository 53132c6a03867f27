package server

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A connection that only writes, on and on, is a bulk load, and goes at the pace that the node
// sets for those; see node/loadpace.go.

// loader tells whether a connection is one. Its goroutine owns it.
type loader struct {
	// writes counts those since its last read.
	writes  int
	lastKey uint64
}

// paceIfLoading precedes a command.
func (c *conn) paceIfLoading(cmd *command, args [][]byte) {
	switch l := &c.loader; {
	case cmd.flags&reads != 0:
		l.writes = 0
	case cmd.flags&writes == 0:
	case l.writes < loadStep:
		l.writes++
	case len(args) > 1 && c.host != nil:
		c.paceLoad(keyspace.Hash(args[1]))
	}
}

func (c *conn) paceLoad(key uint64) {
	l := &c.loader
	if key == l.lastKey { // a hot key's writes are pooled, and cost little
		return
	}
	l.lastKey = key
	if l.writes++; l.writes < loadWrites || l.writes%loadStep != 0 {
		return
	}
	rest := c.host.LoadRest(loadStep)
	if rest < leastLoadRest {
		return
	}
	due := time.Now().Add(rest)
	c.runLocalReads()
	c.runHeld()
	c.submit()
	c.server.loadsRested.Add(int64(rest))
	time.Sleep(time.Until(due))
	c.lap() // the wait is no command's
}
