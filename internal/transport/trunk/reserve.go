package trunk

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// Group is the trunks of one node. They share a clock, descriptors and memory.
type Group struct {
	// Movables has every lane. The caller passes it each connection that it accepts.
	Movables socket.Movables

	line readLine
	born time.Time
	// paused is how long the process has stood still, and tickedAt the time of the last tick.
	paused, tickedAt atomic.Int64
	maxLanes         int
	maxBytes         int64
	// allowance is the most that any one trunk may keep.
	allowance atomic.Pointer[Allowance]
	// milliCores is the node's part of the machine's processors, or zero if that is unknown.
	milliCores atomic.Int64
	// creditShare is the most bytes that any one may hold, each way.
	creditShare atomic.Int64

	mu     sync.Mutex
	trunks []*Trunk // is replaced, never changed
}

// NewGroup returns a Group whose trunks keep about so many connections at most,
// and hold so many bytes, or the least that they need.
func NewGroup(maxLanes int, maxBytes int64) *Group {
	g := &Group{born: time.Now(), maxLanes: maxLanes, maxBytes: maxBytes}
	g.allowance.Store(allow(maxLanes, nil))
	return g
}

// SetCores says how many of the machine's processors are the node's part.
func (g *Group) SetCores(cores float64) { g.milliCores.Store(int64(math.Ceil(cores * oneCore))) }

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
		wishes = append(wishes, wish)
		if reserved {
			reserves++
		}
	}
	g.shareMemory(reserves)
	allowance := allow(g.maxLanes, wishes)
	if cores := g.milliCores.Load(); cores > 0 {
		allowance.FillEvery = time.Second * time.Duration(reserves) * oneCore / time.Duration(cores*fillsPerCore)
	}
	g.allowance.Store(allowance)
}

// Allowance caps a trunk's lanes: those for a recovery, and those held for the next.
type Allowance struct {
	Lanes int `json:"lanes"`
	Held  int `json:"held"`
	// FillEvery spaces out those that no backlog waits for.
	FillEvery time.Duration `json:"fill_every,omitempty"`
}

// allow shares out total lanes. None is held before every wish has been met.
func allow(total int, wishes []int) *Allowance {
	left := total
	held := make([]int, len(wishes))
	for i, wish := range wishes {
		left -= wish
		held[i] = heldFor(wish)
	}
	return &Allowance{Lanes: max(min(fairShare(total, wishes), mostLanes), 1), Held: fairShare(max(left, 0), held)}
}

// heldFor returns how many lanes a trunk would hold beside those that it wishes to use.
func heldFor(wish int) int {
	if wish == mostLanes {
		return mostHeld
	}
	return wish
}

// fairShare returns the highest cap on each wish that keeps their sum within total.
func fairShare(total int, wishes []int) int {
	slices.Sort(wishes)
	for i, wish := range wishes {
		if even := total / (len(wishes) - i); wish > even {
			return even
		}
		total -= wish
	}
	return mostHeld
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

// lanesFor returns the lanes that a path needs. The first flight arrives a round
// trip and a half after healing, and each later one is twice as large. So every
// round trip that fits in the time halves the number.
func lanesFor(rtt time.Duration, window int) int {
	flights := max(math.Floor(float64(recoveryWithin)/float64(max(rtt, time.Millisecond))-0.5), 1)
	reserve := recoveryBytes / (float64(window) * (math.Exp2(flights) - 1))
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
	return lanesFor(t.path.rtt, max(t.path.sure, firstWindow))
}

// target returns the lanes that the trunk keeps. A cut that falls in a recovery
// spoils all that are in use, and new ones would take three round trips. So as far
// as both ends have the descriptors, as many again are held for the next recovery.
func (t *Trunk) target() int {
	ours, theirs := t.group.allowance.Load(), t.peer.Allowance
	lanes := min(t.wish(), ours.Lanes, theirs.Lanes)
	if t.reserved {
		lanes += min(heldFor(t.wish()), ours.Held, theirs.Held)
	}
	return lanes
}

// enough returns the fewest lanes that carry a recovery with no room to spare.
func (t *Trunk) enough() int { return (t.wish() + 1) / 2 }

// allot puts as many fresh lanes to use as a recovery wants, and holds the rest.
// Worn ones serve only if those are not enough.
func (t *Trunk) allot() {
	used, wanted := 0, t.wish()
	if wanted == mostLanes {
		wanted = min(max(t.freshLanes()-leastHeld, wanted), oneFlightLanes)
	}
	for _, l := range t.lanes {
		l.held = l.fresh() && used == wanted
		if l.fresh() && !l.held {
			used++
		}
	}
	for _, l := range t.lanes {
		l.held = l.held || l.worn && used >= t.enough()
	}
}

func (t *Trunk) usableLanes() int { return t.count((*lane).usable) }
func (t *Trunk) freshLanes() int  { return t.count((*lane).fresh) }

func (t *Trunk) count(fits func(*lane) bool) (n int) {
	for _, l := range t.lanes {
		if fits(l) {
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
	return max(t.target()-t.freshLanes(), 0)
}

// keepReserve closes the lanes that are too many, and dials some that are missing.
func (t *Trunk) keepReserve(now time.Duration) {
	// Probes, and lanes that have come back, add to what is wanted. The end that
	// does not fill may learn later than the other that a reserve is due.
	allowance := t.group.allowance.Load()
	most := allowance.Lanes + allowance.Held + 1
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
	if recovering && t.usableLanes() >= t.enough() {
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
	case len(t.lanes)+t.dials.filling < workingLanes:
		t.addSpares(fillsAtOnce)
	default:
		t.addSpares(t.dials.fillsDue(now, max(allowance.FillEvery, t.peer.FillEvery)))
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
	c, rtt, err := t.connect(t.life, connectTimeout)
	if err == nil {
		t.greet(c, rtt, done)
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	done()
	if !t.path.stalled {
		t.dials.notBefore = t.group.now() + holdBack
	}
}
