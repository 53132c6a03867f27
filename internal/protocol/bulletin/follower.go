package bulletin

import (
	"cmp"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/clock"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/recovery"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Follower is a gateway outside any node, and what that knows of its cluster.
//
// Invariant: like a node, it forgets nothing. It changes its sponsor only for one that has heard of
// every map, scope, loss and restart that it has, and its clock never goes back. With no such sponsor
// it begins no call, like a node that is starting. If its nodes have all forgotten something, as after
// a restore, it is Outlived, and the caller makes a new one.
type Follower struct {
	*gateway.Gateway
	// View is for the caller to read.
	View nodeview.View

	ledger recovery.Ledger
	clock  clock.Follower
	// sponsor is nil while there is none. Head and lore are what it last said.
	sponsor *Source
	head    Head
	lore    *Lore
	// refusedSince is when it began to find sponsors, but none that knows enough. Otherwise it is zero.
	refusedSince stamp.Time
}

const (
	// overdueBeats is how many heartbeats late a sponsor's Bulletin may be, before a prompt node takes its place.
	overdueBeats = 2
	// maxBehind is how far a new sponsor's clock may be behind. Time stands still until it has caught up.
	maxBehind = nodeview.IdleBeat
)

// Follow returns a Follower of the first source that is fit, or nil. It sets cfg's Env, Ledger, Clock and Local.
func Follow(cfg gateway.Config, mono stamp.Time, sources []*Source) *Follower {
	i := slices.IndexFunc(sources, func(s *Source) bool { return s.fit(mono) })
	if i < 0 {
		return nil
	}
	f := &Follower{View: nodeview.View{Self: sources[i].ID.Door(), Mono: mono}, sponsor: sources[i]}
	cfg.Env, cfg.Ledger, cfg.Clock, cfg.Local = &f.View, &f.ledger, &f.clock, (*local)(&f.head)
	f.Gateway = gateway.New(cfg)
	f.follow()
	return f
}

func (s *Source) fit(mono stamp.Time) bool { return s.recent(mono) && s.bulletin.Fit }

// Advance tells the time, by the clock of the Bulletins, and which nodes are attached.
func (f *Follower) Advance(mono stamp.Time, sources []*Source) {
	f.View.Mono = max(f.View.Mono, mono)
	if !slices.Contains(sources, f.sponsor) || !f.accepts(f.sponsor) {
		f.sponsor = nil
	}
	for i := 0; i < len(sources) && f.merit(f.sponsor) < bestMerit; i++ {
		if s := sources[i]; f.accepts(s) && f.merit(s) > f.merit(f.sponsor) {
			f.sponsor = s
		}
	}
	if f.sponsor != nil {
		f.refusedSince = 0
		f.follow()
		return
	}
	f.clock = clock.Follower{}
	if slices.ContainsFunc(sources, func(s *Source) bool { return s.fit(mono) }) {
		f.refusedSince = cmp.Or(f.refusedSince, mono)
	} else {
		f.refusedSince = 0
	}
}

// Sponsor returns the node that it follows, or zero.
func (f *Follower) Sponsor() topology.NodeID {
	if f.sponsor == nil {
		return 0
	}
	return f.sponsor.ID
}

// Outlived reports whether its nodes have had time to hear what it knows, and have not.
func (f *Follower) Outlived() bool {
	return f.refusedSince != 0 && f.View.Mono-f.refusedSince > GoodFor
}

// Agrees reports whether a source's answers may go to a gateway.LocalRead, which takes no news from them.
func (f *Follower) Agrees(s *Source) bool {
	return s.lore != nil && s.view.Restart == f.View.Restart && s.view.Map.Cluster == f.View.Map.Cluster
}

// Reroute is due when the nodes beside the gateway have changed.
func (f *Follower) Reroute() { f.Gateway.Reroute(f.head.Shards) }

func (f *Follower) accepts(s *Source) bool {
	v := &f.View
	if !s.fit(v.Mono) || !s.bulletin.View.KnowsAllOf(v) || s.now(v.Mono) < v.Now-maxBehind || s.bulletin.Shards < f.head.Shards {
		return false
	}
	return s.lore == f.lore || !v.Scopes.Newer(s.lore.Scopes) && covers(s.lore.Map, v.Map)
}

func covers(m, old *topology.Map) bool {
	for r, region := range old.Regions {
		if region != nil && (m.Regions[r] == nil || m.Regions[r].Version < region.Version) {
			return false
		}
	}
	return m.Cluster == old.Cluster
}

const bestMerit = 1<<4 - 1

// merit ranks sponsors: by being in touch, then by being prompt, then by having replicas that serve.
func (f *Follower) merit(s *Source) (merit int) {
	if s == nil {
		return 0
	}
	b := s.bulletin
	prompt := f.View.Mono < b.NextAt+overdueBeats*f.View.Tuning.Heartbeat
	for _, has := range [...]bool{!b.Contact.CutOff, prompt, b.Seated > 0 && b.Seats[0].Standing.Serving, true} {
		if merit *= 2; has {
			merit++
		}
	}
	return merit
}

func (f *Follower) follow() {
	s, v := f.sponsor, &f.View
	b, old := s.bulletin, f.lore
	f.clock.Follow(&b.Clock, v.Mono-b.At)
	v.Now = max(v.Now, s.now(v.Mono))
	if s.lore == old && b.At == f.head.At {
		return
	}
	f.head, f.lore = b.Head, s.lore
	v.Follow(&b.View, b.At)
	f.ledger.Follow(&s.lore.Ledger, b.UpUntil)
	f.TakeContact(b.Contact, b.At)
	if v.Map != s.lore.Map || s.lore.Scopes.Newer(v.Scopes) {
		v.Map, v.Scopes = s.lore.Map, s.lore.Scopes
		f.Reroute()
	}
}

// local is a gateway.Local with no replica of its own, and its sponsor's view of the region.
type local Head

func (*local) Serving(keyspace.Shard) bool                { return false }
func (*local) Current(keyspace.Shard) bool                { return false }
func (*local) HeardSince(keyspace.Shard, stamp.Time) bool { return false }
func (l *local) Horizon(r stamp.Region) stamp.Time        { return l.Local.Horizon[r] }
func (l *local) Floor() (at stamp.Time, known bool)       { return l.Local.Floor, l.Local.FloorKnown }
func (l *local) Hearing(r stamp.Region) nodeview.Hearing  { return l.Local.Hearing[r] }
func (l *local) SureOfTime() bool                         { return l.Local.SureOfTime }
