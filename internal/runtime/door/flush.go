package door

import (
	"runtime"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// pace is when the gateway is next due to tick.
type pace struct{ tickAt stamp.Time }

// output is what one flush sends once it has let go of the lock.
type output struct {
	conns []*socket.Conn
	calls []*host.Call
}

// keepFlushing sends all output. While the machine keeps rounds it works in steps: it flushes,
// sleeps with its processor, and then lets every connection with input be read.
func (d *Door) keepFlushing() {
	var poller socket.Poller
	var out output
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-d.due:
		case <-timer.C:
		case <-d.life.Done():
			return
		}
		for began, busy := time.Now(), true; busy; {
			runtime.Gosched() // those with input at hand feed it in first
			round := d.relay.Round()
			sent, next := d.flush(&out, round)
			if busy = sent && round > 0 && d.life.Err() == nil; !busy {
				timer.Reset(next)
				break
			}
			if rest := round*stepPercent/100 - time.Since(began); rest > 0 {
				sysio.Nap(rest)
			}
			began = time.Now()
			poller.Await()
		}
	}
}

// flush reports whether there was output, and when it should next be called if nothing happens.
func (d *Door) flush(out *output, round time.Duration) (sent bool, next time.Duration) {
	select {
	case <-d.due:
	default:
	}
	d.lock()
	d.desk.CallWaiting(d.mono)
	wait := nodeview.IdleBeat
	if d.follower != nil {
		d.follower.SetFlushGap(stamp.Span(round))
		wait = d.tick()
	}
	held := d.collect(out, stamp.Span(round*gapPercent/100))
	if held {
		wait = min(wait, ms)
	}
	sought := d.sought
	d.sought = nil
	d.mu.Unlock()

	sent = held || len(out.conns)+len(out.calls) > 0
	out.flushConns() // other doors and nodes come first, since other clients wait for them
	for _, addr := range sought {
		d.relay.Reach(addr)
	}
	d.relay.Worked(len(out.calls))
	host.Answer(out.calls)
	out.calls = emptied(out.calls)

	d.mu.Lock()
	out.conns, d.unsent = d.unsent, out.conns
	d.mu.Unlock()
	sent = sent || len(out.conns) > 0
	out.flushConns()
	return sent, wait.Duration()
}

func (out *output) flushConns() {
	for _, c := range out.conns {
		c.Flush()
	}
	out.conns = emptied(out.conns)
}

// tick does the gateway's timed work, unloads the links, and returns how soon more is due.
func (d *Door) tick() (wait stamp.Time) {
	f := d.follower
	d.unloadAll()
	if late := d.mono - d.tickAt; late >= 0 {
		f.NoteStrain(late)
		f.View.Queueing = f.Queueing()
		f.Tick(late)
		d.tickAt = d.mono + nodeview.IdleBeat
		if late < nodeview.IdleBeat { // or it has yet to read its connections
			d.dropMute()
		}
	} else if d.mono >= f.ExpireAt() {
		f.Expire()
	}
	f.BeginArrived()
	f.Proceed()
	d.unloadAll()
	if f.InFlight() > 0 {
		d.tickAt = min(d.tickAt, d.mono+f.View.Tuning.Heartbeat)
	} else if f.Outlived() {
		d.forget()
	}
	return min(d.tickAt, f.ExpireAt()) - d.mono
}

func (d *Door) dropMute() {
	for _, p := range d.directs {
		if p.mute(d.mono) {
			p.conn.Abort()
		}
	}
	for _, n := range d.neighbours {
		if n.mute(d.mono) {
			n.stream.Abort()
		} else if n.owedSince != 0 && d.mono-n.owedSince > speakWithin && n.out.Len() == 0 {
			d.listGuests(n)
		}
	}
}

// collect gathers the output that may leave, and reports whether some is held back.
func (d *Door) collect(out *output, gap stamp.Time) (held bool) {
	for _, n := range d.neighbours {
		if n.send(d.mono, gap) {
			out.conns = append(out.conns, n.stream.Conn)
		}
		held = held || n.waiting || n.out.Len() > 0
	}
	for _, g := range d.guests.all {
		g.report(d.mono)
		out.add(&g.pipe)
	}
	for _, p := range d.directs {
		out.add(p)
	}
	out.calls = d.desk.TakeFinished(out.calls)
	return held
}

func (out *output) add(p *pipe) {
	if p.out.Len() == 0 {
		return
	}
	if p.conn.Queued() > maxQueuedBytes {
		p.conn.Abort()
	}
	p.out.QueueOn(p.conn)
	out.conns = append(out.conns, p.conn)
}
