package trunk

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// workingLanes carry the ordinary traffic. The others are the reserve.
	workingLanes          = 4
	leastLanes, mostLanes = 2 * workingLanes, 104
	// The reserve is sized to carry recoveryBytes within recoveryWithin of healing.
	// That is a node's third of an 8 MB backlog, with its framing and room for
	// second copies, and leaves time to apply it.
	recoveryBytes  = 4 << 20
	recoveryWithin = 700 * time.Millisecond
	// fillsAtOnce is how many lanes a trunk dials in a tick, and urgentFills how
	// many if a backlog waits for them.
	fillsAtOnce, urgentFills = 4, 32

	tickEvery = 50 * time.Millisecond
	// maxTickGap is the most that the clock moves between two ticks.
	maxTickGap = 4 * tickEvery
)

// Group is the trunks of one node. They share a clock, descriptors and memory.
type Group struct {
	born time.Time
	// paused is how long the process has stood still, and tickedAt the time of the last tick.
	paused, tickedAt atomic.Int64
	maxLanes         int
	maxBytes         int64
	// fairShare is the most that any one trunk may keep.
	fairShare atomic.Int32
	// creditShare is the most bytes that any one may hold, each way.
	creditShare atomic.Int64

	mu     sync.Mutex
	trunks []*Trunk // is replaced, never changed
}

// NewGroup returns a Group whose trunks keep about so many connections at most,
// and hold so many bytes, or the least that they need.
func NewGroup(maxLanes int, maxBytes int64) *Group {
	g := &Group{born: time.Now(), maxLanes: maxLanes, maxBytes: maxBytes}
	g.fairShare.Store(int32(fairShare(maxLanes, nil)))
	return g
}

// now reads a clock that stands still while the process is paused, so that a
// process that wakes does not take its peers for silent.
func (g *Group) now() time.Duration {
	limit := time.Duration(g.tickedAt.Load()) + maxTickGap
	return min(time.Since(g.born)-time.Duration(g.paused.Load()), limit)
}

// Run looks after the trunks until ctx ends, and then closes them.
func (g *Group) Run(ctx context.Context) {
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			g.tick()
		case <-ctx.Done():
			for _, t := range g.all() {
				t.Close()
			}
			return
		}
	}
}

func (g *Group) tick() {
	elapsed := time.Since(g.born)
	now := min(elapsed-time.Duration(g.paused.Load()), time.Duration(g.tickedAt.Load())+maxTickGap)
	g.paused.Store(int64(elapsed - now))
	g.tickedAt.Store(int64(now))
	var wishes []int
	reserves := 0
	for _, t := range g.all() {
		wish, reserved := t.tick(now)
		if wishes = append(wishes, wish); reserved {
			reserves++
		}
	}
	g.shareMemory(reserves)
	g.fairShare.Store(int32(fairShare(g.maxLanes, wishes)))
}

// fairShare returns the highest cap on each wish that keeps their sum within total.
// It is over mostLanes only if every trunk can have a second reserve.
func fairShare(total int, wishes []int) int {
	sum := 0
	for _, wish := range wishes {
		sum += wish
	}
	if sum > 0 && 2*sum <= total {
		return 2 * mostLanes
	}
	slices.Sort(wishes)
	for i, wish := range wishes {
		if even := total / (len(wishes) - i); wish > even {
			return max(even, 1)
		}
		total -= wish
	}
	return mostLanes
}

func (g *Group) all() []*Trunk {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.trunks
}

func (g *Group) add(t *Trunk) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.trunks = append(slices.Clip(g.trunks), t)
}

func (g *Group) remove(t *Trunk) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.trunks = slices.DeleteFunc(slices.Clone(g.trunks), func(other *Trunk) bool { return other == t })
}

func (g *Group) share() int { return int(g.fairShare.Load()) }

// lanesFor returns the lanes that a path needs. The first flight arrives a round
// trip and a half after healing, and each later one is twice as large. So every
// round trip that fits in the time halves the number.
func lanesFor(rtt time.Duration) int {
	flights := max(math.Floor(float64(recoveryWithin)/float64(max(rtt, time.Millisecond))-0.5), 1)
	reserve := recoveryBytes / (firstWindow * (math.Exp2(flights) - 1))
	return min(max(workingLanes+int(math.Ceil(reserve)), leastLanes), mostLanes)
}

// SetReserved says whether a partition would leave the trunk a backlog. Without
// one it needs a single lane.
func (t *Trunk) SetReserved(reserved bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reserved = reserved
}

// wish returns the lanes that the trunk would keep if descriptors were free.
func (t *Trunk) wish() int {
	if !t.reserved {
		return 1
	}
	return lanesFor(t.path.rtt)
}

// target returns the lanes that the trunk keeps. A cut that falls in a recovery
// spoils all that are in use, and new ones would take three round trips. So where
// both ends have the descriptors, as many again are held for the next recovery.
func (t *Trunk) target() int {
	share := min(t.group.share(), t.peer.Lanes)
	if t.reserved && share > mostLanes {
		return 2 * t.wish()
	}
	return min(t.wish(), share)
}

// allot puts as many fresh lanes to use as a recovery needs, and holds the rest.
// Worn ones serve only if those are too few.
func (t *Trunk) allot() {
	left := t.wish()
	for _, l := range t.lanes {
		if l.held = l.fresh() && left == 0; l.fresh() && left > 0 {
			left--
		}
	}
	for _, l := range t.lanes {
		l.held = l.held || l.worn && left == 0
	}
}

// borrow puts half of the held lanes to use, for a backlog that has filled both
// flights of the others in the first round trip. A replica set with a node down
// has two links for the work of three. It reports whether it found any.
func (t *Trunk) borrow(now time.Duration) (found bool) {
	if !t.path.firstTrip(now) {
		return false
	}
	left := t.wish()*3/2 - t.usableLanes()
	for _, l := range t.lanes {
		if left > 0 && l.held && l.fresh() {
			l.held, found, t.path.widenedAt = false, true, now
			left--
		}
	}
	return found
}

func (t *Trunk) usableLanes() (n int) {
	for _, l := range t.lanes {
		if l.usable() {
			n++
		}
	}
	return n
}

// missingLanes returns how many more this end should dial.
func (t *Trunk) missingLanes() int {
	if !t.fills || t.session == nil && !t.path.stalled {
		return 0
	}
	missing := t.target()
	for _, l := range t.lanes {
		if l.fresh() {
			missing--
		}
	}
	return max(missing, 0)
}

// keepReserve closes the lanes that are too many, and dials some that are missing.
func (t *Trunk) keepReserve(now time.Duration) {
	// Probes, and lanes that have come back, add to what is wanted. The end that
	// does not fill may learn later than the other that a reserve is due.
	most := t.group.share() + 1
	if t.fills {
		most = min(most, t.target()+workingLanes)
	}
	for len(t.lanes) > most {
		surplus := slices.IndexFunc(t.lanes, func(l *lane) bool { return !l.fresh() })
		if surplus < 0 {
			surplus = len(t.lanes) - 1
		}
		t.closeLane(t.lanes[surplus], nil)
	}
	short := t.usableLanes() < t.wish()
	if short {
		t.allot()
	}
	// The peer may have a backlog on lanes that are worn only at this end. So none
	// is replaced during a recovery that can do without.
	recovering := t.path.resumedAt != 0 && now < t.path.reserveUntil+recoveryWithin
	if recovering && t.usableLanes() >= t.wish()*3/4 {
		return
	}
	if t.missingLanes() > 0 {
		t.allot() // worn lanes that stood in would otherwise keep their places for good
	}
	for _, l := range slices.Backward(t.lanes) {
		if l.worn && l.held && now >= t.path.reserveUntil {
			t.closeLane(l, nil)
		}
	}
	switch {
	case now < t.dials.notBefore:
	case now < t.path.reserveUntil && short:
		t.addSpares(urgentFills)
	default:
		t.addSpares(fillsAtOnce)
	}
}

func (t *Trunk) addSpares(most int) {
	for range min(t.missingLanes()-t.dials.filling, most) {
		t.dials.filling++
		go t.addSpare()
	}
}

func (t *Trunk) addSpare() {
	done := func() { t.dials.filling-- }
	raw, took, err := t.connect(t.life, connectTimeout)
	if err == nil {
		t.greet(raw, took, done)
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	done()
	if !t.path.stalled {
		t.dials.notBefore = t.group.now() + holdBack
	}
}
