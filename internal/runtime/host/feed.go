package host

import (
	"context"

	"github.com/waypoint-cache/waypoint/internal/protocol/feed"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// Watch is a feed.Watch on its way through a Host. The Host owns its Ready.
type Watch struct {
	feed.Watch
	// Hear is given its events, and at last the error that has ended it. It is called without the Host's
	// lock, by one goroutine for all watches, and so must not block. It may be called once after Unwatch.
	Hear func(events []feed.Event, err error)

	events []feed.Event
	err    error
}

// feeding is guarded by the Host's lock.
type feeding struct {
	// watchesDue have events, and eventsDue wakes keepFeeding for them.
	watchesDue []*Watch
	eventsDue  chan struct{}
	// hearNews is given the node's news, as a Watch's Hear is given events.
	hearNews func([]feed.News)
}

// Watch starts one.
func (h *Host) Watch(w *Watch) error {
	w.Ready = func() {
		if h.watchesDue = append(h.watchesDue, w); len(h.watchesDue) == 1 {
			signal(h.eventsDue)
		}
	}
	err := ErrStopped
	h.with(func() {
		h.node.Feed().Watch(&w.Watch)
		err = nil
	})
	return err
}

// Unwatch ends one.
func (h *Host) Unwatch(w *Watch) { h.with(func() { h.node.Feed().Unwatch(&w.Watch) }) }

// Listen starts some interests, as the feed's does. Every call must pass the same hear.
func (h *Host) Listen(interests []*feed.Interest, hear func([]feed.News)) (reads token.Token) {
	h.with(func() {
		f := h.node.Feed()
		if h.hearNews == nil {
			h.hearNews, f.NewsReady = hear, func() { signal(h.eventsDue) }
		}
		reads = f.Listen(interests)
	})
	return reads
}

// Drop ends some.
func (h *Host) Drop(interests ...*feed.Interest) {
	h.with(func() {
		for _, in := range interests {
			h.node.Feed().Drop(in)
		}
	})
}

func (h *Host) keepFeeding(ctx context.Context) {
	var due []*Watch
	var news []feed.News
	var hearNews func([]feed.News)
	for {
		select {
		case <-h.eventsDue:
		case <-ctx.Done():
			return
		}
		h.with(func() {
			if h.node.JournalDue() {
				h.writeJournal()
			}
			if !h.stopped {
				due, h.watchesDue = h.watchesDue, due
				news, hearNews = h.node.Feed().TakeNews(news), h.hearNews
			}
			for _, w := range due {
				w.events, w.err = w.Take(w.events)
			}
		})
		for _, w := range due {
			w.Hear(w.events, w.err)
		}
		if len(news) > 0 {
			hearNews(news)
		}
		due, news = emptied(due), emptied(news)
	}
}
