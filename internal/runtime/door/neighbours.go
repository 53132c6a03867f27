package door

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/runtime/doorway"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/transport/relay"
)

// neighbour is another machine's door, for as long as one connection lasts.
type neighbour struct {
	stream relay.Stream
	number uint32
	out    doorway.Batch
	// partial is the start of a record.
	partial []byte
	// guests are its own, by their numbers there, and numbers is the reverse.
	guests  map[uint32]doorway.Hello
	numbers map[doorway.Hello]uint32
	// calledFrom has a bit for each region that it has called this machine's nodes in the name of.
	calledFrom uint8
	watch
	// owedSince, unless zero, is when it first asked something after it was last sent anything.
	owedSince stamp.Time
	// sentAt is about when output last left, and waiting says that some has been queued since.
	sentAt  stamp.Time
	waiting bool
	// answers and passed are room for sorting its requests.
	answers, passed wire.Writer
}

// Meet implements relay.Door.
func (d *Door) Meet(stream relay.Stream) (receive func([]byte) error, ended func()) {
	d.lock()
	defer d.unlock()
	d.numbered++
	n := &neighbour{stream: stream, number: d.numbered}
	n.answers.Begin(d.packer)
	d.neighbours = append(d.neighbours, n)
	d.listGuests(n)
	take := func(kind doorway.Kind, channel uint32, body []byte) error {
		return d.fromNeighbour(n, kind, channel, body)
	}
	return func(data []byte) error {
		d.lock()
		defer d.unlock()
		n.heard()
		if len(n.partial) > 0 {
			n.partial = append(n.partial, data...)
			data = n.partial
		}
		used, err := doorway.Split(data, take)
		if used > 0 || len(n.partial) == 0 {
			n.partial = bytes.Clone(data[used:])
		}
		return err
	}, func() { d.part(n) }
}

func (d *Door) part(n *neighbour) {
	d.lock()
	defer d.unlock()
	d.neighbours = without(d.neighbours, n)
	for _, g := range d.guests.all {
		for r := range topology.RegionsIn(n.calledFrom) {
			g.out.Put(doorway.Left, inRegion(n.number, r), nil)
		}
	}
	d.chooseWays()
}

// inRegion returns the channel of requests, which tells the caller's region too.
func inRegion(number uint32, r stamp.Region) uint32 { return number*stamp.MaxRegions + uint32(r) }

func (d *Door) listGuests(n *neighbour) {
	list := map[uint32]doorway.Hello{}
	for _, g := range d.guests.all {
		list[g.number] = doorway.Hello{Cluster: g.hello.Cluster, Node: g.hello.Node}
	}
	n.out.PutJSON(doorway.Guests, list)
}

func (d *Door) fromNeighbour(n *neighbour, kind doorway.Kind, channel uint32, body []byte) error {
	switch kind {
	case doorway.Answers:
		return d.receive(n.guests[channel].Node, body)
	case doorway.Guests:
		n.guests, n.numbers = nil, map[doorway.Hello]uint32{}
		err := json.Unmarshal(body, &n.guests)
		for number, hello := range n.guests {
			n.numbers[hello] = max(n.numbers[hello], number)
		}
		d.chooseWays()
		return err
	case doorway.Frames, doorway.Looks:
		n.owedSince = cmp.Or(n.owedSince, d.mono)
		i := slices.IndexFunc(d.guests.all, func(g *guest) bool { return g.number == channel/stamp.MaxRegions })
		if i < 0 { // the list that says so is on its way
			return nil
		}
		g, from := d.guests.all[i], stamp.Region(channel%stamp.MaxRegions)
		var err error
		if kind == doorway.Looks {
			body, err = d.answer(n, g, body)
		}
		if len(body) > 0 {
			n.calledFrom |= 1 << from
			g.out.Put(doorway.Frames, inRegion(n.number, from), body)
		}
		return err
	default:
		return doorway.ErrMalformed
	}
}

// answer answers what it can of a neighbour's requests from a guest's stores, and returns the rest.
func (d *Door) answer(n *neighbour, g *guest, frames []byte) (rest []byte, _ error) {
	for len(frames) > 0 {
		shard, m, after, err := d.reader.Next(frames)
		req, ok := m.(*wire.Request)
		if !ok {
			return nil, errors.Join(doorway.ErrMalformed, err)
		}
		if reply := d.look(g, shard, req); reply != nil {
			n.answers.Put(0, reply)
		} else {
			d.passed++
			n.passed.Put(shard, req)
		}
		if frames = after; len(frames) == 0 && n.answers.Len() > 0 || n.answers.Len() > keyspace.MaxValueBytes {
			n.out.Put(doorway.Answers, g.number, n.answers.Take())
		}
	}
	return n.passed.Take(), nil
}

// send queues the neighbour's output, and reports whether its connection should be flushed.
// Until the gap has passed, it is left to go with the relay's own.
func (n *neighbour) send(mono, gap stamp.Time) (flush bool) {
	if n.waiting && n.stream.Queued() == 0 {
		n.waiting, n.sentAt = false, mono
	}
	if room := n.stream.Room(); n.out.Len() > 0 && room > 0 {
		n.stream.Carry(n.out.Take(room))
		n.waiting, n.owedSince = true, 0
	}
	if flush = n.waiting && mono-n.sentAt >= gap; flush {
		n.waiting, n.sentAt = false, mono
	}
	return flush
}
