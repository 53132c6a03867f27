package wptest

import (
	"cmp"
	"io"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// progressEvery keeps a watch's client from taking the fake for silent.
const progressEvery = 500 * time.Millisecond

// watch tells of each change at once, with a token that covers it. Sessions without that token see it only after Settle.
type watch struct {
	keys   []string
	prefix string
	// told has what it last said of each key. It is nil before the first cursor.
	told map[string]keyState
}

// keyState is the place of a key's newest write, and whether that is a live value.
type keyState struct {
	at   int
	live bool
}

// serveWatch takes the words after WP.WATCH's token, and returns once its client has gone.
func (f *Fake) serveWatch(conn io.ReadWriter, words []string) {
	var w watch
	var from string
	if words[0] == "FROM" {
		from, words = words[1], words[2:]
	}
	if w.keys = words[1:]; words[0] == "PREFIX" {
		w.keys, w.prefix = nil, words[1]
	}
	gone := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, conn) // either way, it has gone
		close(gone)
	}()
	for {
		f.mu.Lock()
		events, changed := f.model.events(&w, from), f.changed
		f.mu.Unlock()
		if _, err := conn.Write(events); err != nil {
			return
		}
		select {
		case <-changed:
		case <-time.After(progressEvery):
		case <-gone:
			return
		}
	}
}

// wakeWatches needs f.mu.
func (f *Fake) wakeWatches() {
	close(f.changed)
	f.changed = make(chan struct{})
}

// events returns those since the last call, and then a cursor.
func (m *model) events(w *watch, from string) (out []byte) {
	all := m.everyWrite()
	if w.told == nil {
		known, err := m.pastOf(cmp.Or(from, m.tokenOf(all)))
		if err != nil {
			return resp.AppendError(nil, err.Error())
		}
		w.told, out = m.statesAt(w, known), resp.AppendCommand(nil, "progress", m.tokenOf(known))
	}
	states := m.statesAt(w, all)
	for _, key := range slices.Sorted(maps.Keys(states)) {
		state, kind := states[key], "set"
		if was, told := w.told[key]; told && was == state {
			continue
		} else if m.writes[state.at].value == nil || m.writes[state.at].noRow {
			kind = "del"
		} else if !state.live {
			kind = "expired"
		}
		covering := new(big.Int).SetBit(cmp.Or(m.writes[state.at].past, new(big.Int)), state.at, 1)
		out = resp.AppendCommand(out, "change", key, kind, m.tokenOf(covering))
	}
	w.told = states
	return resp.AppendCommand(out, "progress", m.tokenOf(all))
}

func (m *model) statesAt(w *watch, seen past) map[string]keyState {
	states := map[string]keyState{}
	for _, write := range m.writes {
		if !slices.Contains(w.keys, write.key) && (w.prefix == "" || !strings.HasPrefix(write.key, w.prefix)) {
			continue
		}
		if at := m.newest(write.key, func(i int) bool { return seen.Bit(i) == 1 }); at >= 0 {
			states[write.key] = keyState{at, m.writes[at].liveAt(m.now)}
		}
	}
	return states
}
