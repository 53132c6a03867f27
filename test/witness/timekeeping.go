package main

import (
	"context"
	"time"
)

const (
	pingEvery = 50 * time.Millisecond
	// A smaller step of the wall clock is not noted.
	leastStep = second / 1000
)

// keepTime pings the other recorders until ctx ends, and returns the steps that the
// wall clock took meanwhile.
func (r *recorder) keepTime(ctx context.Context) (steps []step) {
	var ahead micros
	for last := -unbounded; ctx.Err() == nil; time.Sleep(pingEvery) {
		r.relay.ping()
		before := r.now()
		wall := inMicros(r.wall().Sub(time.Unix(r.Start, 0)))
		after := r.now()
		if wall-ahead < before-leastStep || wall-ahead > after+leastStep {
			ahead = wall - after
			steps = append(steps, step{span{last, after}, ahead})
		}
		last = before
	}
	return steps
}
