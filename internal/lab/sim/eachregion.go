package sim

import (
	"bytes"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/lab/sim/oracle"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// In some runs with decisions, each region has a ledger of its own under one name. The callers use it with the
// sessions that they carry between regions. Each region's is judged by itself, and must reach no other.

const eachPrefix = "each:"

var regionalKey = []byte(eachPrefix + "ledger")

type regional struct {
	ledgers [stamp.MaxRegions]oracle.Ledgers
}

func (w *world) startEachRegion() {
	if w.opts.Decisions && w.percent(35) {
		w.decideInEachRegion()
	}
}

func (w *world) decideInEachRegion() {
	w.awaitReady()
	next, err := w.scopes().Propose(topology.Scope{Prefix: eachPrefix, Each: true}, w.control.current)
	if err != nil {
		w.failf("scope refused: %v", err)
	}
	w.publishScopes(next)
	w.awaitScopes()
	w.teach(w.machines...)
	w.regional = new(regional)
}

func (w *world) tendEachRegion() {
	if w.vacancy() == replica.Vacant {
		w.publishScopes(w.advanceScopes())
	}
}

// badge is what only a region's own callers write.
func badge(region int) []byte { return fmt.Appendf(nil, "made in region %d", region) }

func (c *caller) useOwnRegion() {
	w, at := c.w, c.at
	ledgers := &w.regional.ledgers[at.region]
	least, e := ledgers.Told(0), &errand{what: "own region's read", op: gateway.Op{Keys: [][]byte{regionalKey}, Plain: true}}
	judge := func(op *gateway.Op) error {
		return ledgers.Read(0, op.Results[0].Value, least, false, new(oracle.Lengths))
	}
	switch {
	case w.percent(15):
		e.what, judge = "own region's set", func(*gateway.Op) error { return nil }
		e.op = gateway.Op{Kind: gateway.Set, Keys: [][]byte{[]byte(eachPrefix + "badge")}, Value: badge(at.region), Plain: true}
	case w.percent(70) && least < maxLedgerBytes:
		number, tag := ledgers.Issue(0, oracle.Lengths{})
		e.what, e.op = "own region's append "+tag, c.decision(regionalKey, keycmd.Command("APPEND", tag))
		judge = func(op *gateway.Op) error {
			return ledgers.Appended(number, int(keycmd.Reply(op.Results[0].Value).Value().Int), least, new(oracle.Lengths))
		}
	}
	e.op.Token, e.judge = c.token, func(op *gateway.Op) {
		w.count("calls on a region's own keys checked")
		if op.Far {
			w.failf("far: %s at %v", e.what, at)
		}
		if err := judge(op); err != nil && w.doomed == 0 && w.lostRegion == 0 {
			w.failf("%v: %s at %v", err, e.what, at)
		}
	}
	w.sendErrand(e, at, w.between(0, 100), func(op *gateway.Op) {
		if op.Err == nil {
			c.token = op.Token
		}
		c.rest()
	})
}

// checkOwnRegion fails the run if a journal has another region's own value.
func (w *world) checkOwnRegion(m *machine, batch []byte) {
	for r := 0; w.regional != nil && r < len(w.regions); r++ {
		if r != m.region && bytes.Contains(batch, badge(r)) {
			w.failf("out of its region: %v journalled %q", m, badge(r))
		}
	}
}
