package server

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/overload"
	"github.com/waypoint-cache/waypoint/internal/shared/overload/overloadtest"
)

func TestOverloadTurnsAwayOnlyFirstCalls(t *testing.T) {
	r := start(t)
	c := r.dial()
	begun := string(c.Do("WP.SET", "k", "v", "new", "ID", "*").Text)
	ticket := string(c.Do("WP.LOAD", "row", begun).Elems[2].Text)

	overloadtest.Shut(&r.gate)
	for _, first := range []string{
		"WP.GET k new", "WP.MGET k j new", "WP.VIEW k new", "WP.LOAD k new",
		"WP.SET k other new ID *", "WP.DEL k new ID *", "WP.ATOMIC new ID * DEL k",
	} {
		c.Expect(first, "-BUSY new sessions")
	}
	c.Expect("GET k", "$v")
	c.Expect("SET plain v", "+OK")
	c.Expect("WP.MERGE new", "$")
	c.Expect("WP.FILL row v new "+ticket, "$")
	if got := afterToken(c.Do("WP.GET", "k", begun)); got != "*[$v]" {
		t.Errorf("a session under way read %s", got)
	}
}

func TestOnlyAStreamOfSessionsCountsItsBacklog(t *testing.T) {
	for tokenText, counts := range map[string]bool{"new": true, "begun": false} {
		c, now := &pipeline{server: new(Server)}, time.Second
		for ; now < time.Minute; now += time.Millisecond {
			c.intake.begin(now, true)
			c.turnsAway([]byte(tokenText))
		}
		if wait := now - c.intake.arrived; (wait > time.Second) != counts {
			t.Errorf("after a minute's stream with the token %q, calls have waited %v", tokenText, wait)
		}
	}
}

func TestASlowReaderOverloadsNobody(t *testing.T) {
	for unread, shuts := range map[int64]bool{0: true, maxUnreadBytes: false} {
		c, now := &pipeline{server: new(Server)}, time.Second
		c.unread.Store(unread)
		for ; now < 10*time.Second; now += 10 * time.Millisecond {
			c.tellGate(now, overload.Calls{First: 10, Later: 100, Waited: 100 * time.Second})
		}
		if c.server.gate.Shut(now) != shuts {
			t.Errorf("with %d bytes unread, the gate is shut: %t", unread, !shuts)
		}
	}
}

func TestCallsInTheLobbyLeaveRoomForThoseThatCanPassThem(t *testing.T) {
	for _, c := range []struct {
		unordered     bool
		waiting, room int
	}{{false, maxWindow, 0}, {true, 3 * maxWindow, maxWindow}, {true, (lobbyWindows + 1) * maxWindow, 0}} {
		p := &pipeline{window: maxWindow, windowCap: maxWindow, overtaken: overtaken{unordered: c.unordered, laterWeight: c.waiting}}
		p.intake.inLobby.Store(int32(c.waiting))
		if room := p.roomInWindow(); room != c.room {
			t.Errorf("%+v: there is room for %d", c, room)
		}
	}
}

func TestATimeoutInOverloadStillSaysWhatItWaitedFor(t *testing.T) {
	err := congested(fmt.Errorf("%w it waited for shard 7", gateway.ErrTryAgain))
	if got := err.Error(); got != "BUSY overloaded: it waited for shard 7" || errors.Is(err, gateway.ErrTryAgain) {
		t.Errorf("got %q", got)
	}
}
