package client

import (
	"maps"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A clock dates no messages if it was read stampLife before another, or if it is
// maxStampLag behind the wall clock, since that would come out of their IDs' life.
const stampLife, maxStampLag = time.Minute, 10 * time.Second

// clocks tells cluster time to those who have no Client.
type clocks struct {
	mu     sync.Mutex
	latest *clock
	readAt map[*clock]time.Time // of open Clients
}

var followed = clocks{readAt: map[*clock]time.Time{}}

// note comes when a server has told c the time.
func (all *clocks) note(c *clock) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.latest, all.readAt[c] = c, time.Now()
	maps.DeleteFunc(all.readAt, func(_ *clock, at time.Time) bool { return time.Since(at) > stampLife })
}

func (all *clocks) forget(c *clock) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.readAt, c)
}

// slowest returns a time that no later write in any cluster is dated before, or else the wall clock's.
func (all *clocks) slowest() stamp.Time {
	all.mu.Lock()
	defer all.mu.Unlock()
	now, least := time.Now(), stamp.Never
	for c := range all.readAt {
		if at := c.clusterTime(now); !c.jumped(now) && at > stamp.Of(now.Add(-maxStampLag)) {
			least = min(least, at)
		}
	}
	switch {
	case least != stamp.Never:
		return least
	case all.latest != nil:
		return all.latest.clusterTime(now)
	}
	return stamp.Of(now)
}
