package client

import (
	"errors"
	"maps"
	"sync"
)

// How a call that its own region cannot serve goes to a listed server of another.

// journey is what a batch has met over its attempts.
type journey struct {
	// via, unless nil, is the way abroad that all calls of the batch's first attempt take.
	via *route
	// travels lets a batch with no session go abroad.
	travels bool
	// trail is the one that it follows, or that its answer begins.
	trail trail
	// refusals counts the attempts that a partition refused.
	refusals int
	// tried is how many of the ways abroad it has taken since it was last at home.
	tried int
}

// nextVia returns the way abroad for the attempt after so many, or nil if that is made at home.
// Each way is tried once, and then home again.
func (b *batch) nextVia(attempts int, cause error) *route {
	switch {
	case b.session == nil && !b.travels, errors.Is(cause, ErrBusy):
		return nil
	case errors.Is(cause, ErrBadID):
		return b.trail.via // it was no fault of the server's
	case errors.Is(cause, ErrTryAgain):
		b.refusals++
	}
	if b.refusals < homeRefusals && attempts < homeAttempts {
		return nil
	}
	for b.tried < len(b.routes.abroad) {
		via := b.routes.abroad[b.tried]
		b.tried++
		if !via.servers[0].down.Load() {
			return via
		}
	}
	b.tried = 0
	return nil
}

// trail says that a token came from abroad, after home had refused.
type trail struct {
	via   *route
	since instant
}

// trails lets a session's writes follow its token. Home would accept a write whose past it
// lacks, and then no region could answer the session's reads.
type trails struct {
	until atomicDuration // when the last ends

	mu       sync.Mutex
	byToken  map[string]trail
	prunedAt instant
}

// follow starts the batch abroad, if its token came from there.
func (b *batch) follow(now instant) {
	t := &b.client.trails
	if now >= t.until.Load() {
		return
	}
	t.mu.Lock()
	found, ok := t.byToken[b.token]
	t.mu.Unlock()
	life := trailLife
	if b.calls[0].reads() {
		life = readTrailLife
	}
	if ok && now-found.since < life {
		b.via, b.trail, b.refusals = found.via, found, homeRefusals
	}
}

// leaveTrail records the session's token, if the batch was answered abroad.
func (b *batch) leaveTrail() {
	if b.trail.via == nil || b.calls[0].from != b.trail.via.servers[0] {
		return
	}
	t, now, token := &b.client.trails, b.client.clock.now(), b.client.tokenOf(b.session)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byToken == nil {
		t.byToken = map[string]trail{}
	}
	if now-t.prunedAt > trailLife {
		t.prunedAt = now
		maps.DeleteFunc(t.byToken, func(_ string, old trail) bool { return now-old.since > trailLife })
	}
	t.byToken[token] = b.trail
	t.until.Store(max(t.until.Load(), b.trail.since+trailLife))
}
