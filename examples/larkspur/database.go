package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// standbyLag is how far the database's standby is behind its primary.
const standbyLag = 200 * time.Millisecond

func reportLag(context.Context) (time.Duration, error) { return standbyLag, nil }

// flights stands for a table of fares in a database with a primary and a standby.
// docs/use/database.md has the same in SQL.
type flights struct {
	mu sync.Mutex
	// commits are in order, and each one's revision is its place.
	commits []commit
}

type commit struct {
	flight, fare string
	at           time.Time
}

// update commits a fare, and returns its revision.
func (f *flights) update(flight, fare string) (revision int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.commits = append(f.commits, commit{flight, fare, time.Now()})
	return int64(len(f.commits) - 1)
}

// loader reads a flight's fare from the standby, unless it is told to ask the primary.
func (f *flights) loader(flight string) client.Loader {
	return func(_ context.Context, from client.Source) ([]byte, int64, error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		for revision, c := range slices.Backward(f.commits) {
			if c.flight == flight && (from == client.Primary || time.Since(c.at) >= standbyLag) {
				return []byte(c.fare), int64(revision), nil
			}
		}
		return nil, 0, fmt.Errorf("there is no flight %q", flight)
	}
}
