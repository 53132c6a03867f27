package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/truth"
	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
)

const (
	// Until they move, a crowd's sessions write and read this often, each in its
	// own turn, so that the newest of their pasts is always brand new.
	crowdBeat = time.Second
	// A node that is still the process that the run began with is given this long
	// to go down. Without it, a crowd could beat the fault that it is meant to follow.
	restartPatience = 3 * time.Second
	doorPoll        = 5 * time.Millisecond

	crowdFares       = 2
	readsAfterMoving = 3
	maxCrowd         = 1_000_000
)

// Crowd is sessions that move onto some nodes all at once.
type Crowd struct {
	At       time.Duration
	Sessions int
	Onto     []string
}

// UnmarshalText reads "at=TIME SESSIONS NAME...".
func (c *Crowd) UnmarshalText(text []byte) (err error) {
	bad := fmt.Errorf("%q is not a time, 1 to %d sessions, and nodes or hosts; write it like 'at=20s 10000 us-east-1'", text, maxCrowd)
	words := strings.Fields(strings.ReplaceAll(string(text), ",", " "))
	if len(words) < 3 || !strings.HasPrefix(words[0], "at=") {
		return bad
	}
	c.At, err = time.ParseDuration(words[0][len("at="):])
	if err != nil || c.At < 0 {
		return bad
	}
	c.Sessions, err = strconv.Atoi(words[1])
	if err != nil || c.Sessions < 1 || c.Sessions > maxCrowd {
		return bad
	}
	c.Onto = words[2:]
	return nil
}

// door is a node that part of a crowd moves onto.
type door struct {
	clusterfile.Node
	from *region
	ids  []uint64 // of the sessions

	// settled is closed once the sessions are to move, or never will. Then inside
	// is their way in, or nil.
	settled  chan struct{}
	inside   *region
	openedAt time.Time
}

// findDoors deals the crowd out to its nodes and to their regions' generators,
// and returns this generator's part.
func (g *generator) findDoors() (doors []*door, err error) {
	crowd := g.cfg.Crowd
	if crowd.Sessions == 0 {
		return nil, nil
	}
	if g.target.DialNearest == nil {
		return nil, errors.New("--crowd works only on Waypoint")
	}
	for _, name := range crowd.Onto {
		if !slices.ContainsFunc(g.regions, func(r *region) bool { return g.nodes(r.name, []string{name}) != nil }) {
			return nil, fmt.Errorf("--crowd: %q is no node, zone or host of a region under load", name)
		}
	}
	for _, r := range g.regions {
		for _, n := range g.nodes(r.name, crowd.Onto) {
			doors = append(doors, &door{Node: n, from: r, settled: make(chan struct{})})
		}
	}
	for i := range crowd.Sessions {
		d := doors[i%len(doors)]
		if generators := d.from.generators; generators[i/len(doors)%len(generators)] == g.cfg.Index {
			d.ids = append(d.ids, 1<<62|uint64(i))
		}
	}
	return slices.DeleteFunc(doors, func(d *door) bool { return d.ids == nil }), nil
}

// moveCrowd runs the sessions of one door. Their calls are kept apart from the
// load's, and only those after the move are timed.
func (g *generator) moveCrowd(ctx context.Context, d *door) {
	before, after := newMeter(g.meter.start), newMeter(g.meter.start)
	at := g.meter.start.Add(g.cfg.Crowd.At)
	var (
		sessions sync.WaitGroup
		moved    atomic.Int64
	)
	for i, id := range d.ids {
		sessions.Go(func() {
			s, t := g.newSession(d.from, id), &trip{ID: id, Began: at, Home: g.home(d.from)}
			s.meter = before
			if !d.queue(s, t, at.Add(crowdBeat*time.Duration(i)/time.Duration(len(d.ids))-crowdBeat)) {
				return
			}
			moved.Add(1)
			s.meter, s.region, s.entry = after, d.inside, 0
			if d.enter(s, t) != nil {
				after.count(at, report.Counts{AbortedOther: 1})
			} else {
				g.ledger.addBooking(t)
			}
		})
	}
	way := g.target.DialNearest()
	defer way.Close()
	result := g.openDoor(ctx, d, at, way)
	close(d.settled)
	sessions.Wait()

	result.Sessions, result.Moved = int64(len(d.ids)), moved.Load()
	result.Client, result.Tally = way.Counts(), after.record.Outside
	result.Wrong += before.record.Outside.Wrong
	g.meter.sawChars(max(before.tokenChars.Load(), after.tokenChars.Load()))
	g.meter.edit(func(r *report.Record) {
		r.AddCrowd(&result)
		r.Notes.Merge("crowd, before moving: ", before.record.Notes)
		r.Notes.Merge("crowd: ", after.record.Notes)
	})
}

// openDoor waits until the node has started and answers PING, and connects.
func (g *generator) openDoor(ctx context.Context, d *door, at time.Time, way driver.Driver) (result report.Crowd) {
	line := g.target.Line(d.Addr)
	defer line.Close()
	process := func() float64 { // zero if there is no answer
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err := line.Ping(ctx); err != nil {
			return 0
		}
		info, _ := line.Info(ctx)
		return info["process_id"]
	}
	first := process()
	for wait := time.Until(at); sleep(ctx, wait); wait = doorPoll {
		now := process()
		if now == 0 || now == first && time.Since(at) < restartPatience {
			continue
		}
		answered := time.Now()
		entries, err := way.Connect([]clusterfile.Node{d.Node})
		if err != nil {
			g.meter.note("crowd: no way in", err.Error())
			continue
		}
		d.inside, d.openedAt = &region{name: d.Region, entries: entries}, time.Now()
		moved := d.openedAt.Sub(g.meter.start).Seconds()
		result.FirstMove, result.LastMove, result.ConnectMs = moved, moved, d.openedAt.Sub(answered).Seconds()*1000
		if now == first {
			g.meter.note("crowd: moved onto a node that had not restarted", d.Name)
		}
		break
	}
	return result
}

// queue reads fares and writes the cart through the usual servers, from due
// until the door is settled. It reports whether the session is to enter.
func (d *door) queue(s *session, t *trip, due time.Time) bool {
	for ; ; due = due.Add(crowdBeat) {
		select {
		case <-d.settled:
			if d.inside == nil || t.Own[cartSlot].Present { // it needs a past to move with
				return d.inside != nil
			}
		case <-time.After(time.Until(due)):
		}
		s.nextServer()
		s.clearReads()
		for i := range crowdFares {
			t.Itinerary[i] = s.g.fares.draw(s.rng)
			s.addFare(t.Itinerary[i])
		}
		if s.read(false) != nil || t.write(s, cartSlot, true) != nil {
			return false
		}
	}
}

// enter reads the session's cart and fares back: at once, and again while the
// node catches up.
func (d *door) enter(s *session, t *trip) error {
	due := d.openedAt
	for range readsAfterMoving {
		s.waitUntil(due)
		s.clearReads()
		s.reads = append(s.reads, truth.Read{Key: s.readKey(s.g.names.own[t.Home][cartSlot], t.ID), Class: truth.Own, Expect: t.Own[cartSlot]})
		for _, fare := range t.Itinerary[:crowdFares] {
			s.addFare(fare)
		}
		if err := s.read(percent(s.rng, 20), report.ReadCall); err != nil {
			return err
		}
		due = time.Now().Add(time.Duration(s.rng.Int64N(int64(crowdBeat))))
	}
	return nil
}
