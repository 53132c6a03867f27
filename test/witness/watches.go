package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Each recorder watches the keys that are written only once or twice, so that no later change can hide
// one that it missed. It keeps moving to another node, each time with the token of a new read. The
// cursor that it then comes to covers that read's past, so it must have heard of every write in that.

// stretch is a watch from its first cursor until a RESET, on any number of nodes.
type stretch struct {
	From    micros
	Changes []change
	// Covered are in order, and each is the later call of one session.
	Covered []covered
}

// change is an event.
type change struct {
	Key  string
	Kind kind
	At   micros
	// Read says that its key was read with its token alone, and Missed that this found no value.
	Read, Missed bool `json:",omitempty"`
}

// covered says that a cursor had covered a call's token, after so many changes.
type covered struct {
	Call    ref
	Changes int
}

var ownKeyText = regexp.MustCompile(`^o\d+$`)

type follower struct {
	*session
	cursor string
	reads  sync.WaitGroup
	// stretches is guarded by mu, since reads end later.
	stretches []*stretch
	mu        sync.Mutex
}

func (s *session) watchOwnKeys() []*stretch {
	f := &follower{session: s}
	for s.tries = 2; s.running(); time.Sleep(20 * time.Millisecond) {
		s.read(get, s.someSharedKeys()...)
		f.stay()
	}
	f.reads.Wait()
	return f.stretches
}

// stay watches at one node, for a few cursors.
func (f *follower) stay() {
	const patience = 2 * time.Second
	conn, err := f.pool.Dial(f.cluster.Nodes[f.choose(f.nodes)].Addr, f.wait)
	if err != nil {
		return
	}
	defer conn.Close()
	words := []string{"WP.WATCH", f.token}
	if f.cursor != "" {
		words = append(words, "FROM", f.cursor)
	}
	v, err := conn.Do(patience, append(words, "PREFIX", f.name("o"))...)
	for cursors, most := 0, 2+rand.IntN(3); err == nil && v.Kind != resp.Error; v, err = conn.Replies.Read() {
		if len(v.Elems) == 4 {
			f.onChange(string(v.Elems[1].Text), kind(v.Elems[2].Text), string(v.Elems[3].Text))
		} else if len(v.Elems) == 2 {
			cursors++
			if f.onProgress(string(v.Elems[1].Text), cursors == 2); cursors == most {
				return
			}
		}
		_ = conn.SetDeadline(time.Now().Add(patience)) // it fails only if reading will
	}
	if strings.HasPrefix(string(v.Text), "RESET") {
		f.cursor = ""
	}
}

// onProgress takes a cursor. The first at a node only repeats the last one, and the second covers the token.
func (f *follower) onProgress(cursor string, covers bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cursor == "" {
		f.stretches = append(f.stretches, &stretch{From: f.now()})
	}
	st := f.stretches[len(f.stretches)-1]
	if f.cursor = cursor; covers && len(f.after) == 1 {
		st.Covered = append(st.Covered, covered{f.after[0], len(st.Changes)})
	}
}

// onChange also reads some of the values, in any region.
func (f *follower) onChange(name string, what kind, token string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	st := f.stretches[len(f.stretches)-1]
	i := len(st.Changes)
	st.Changes = append(st.Changes, change{Key: "o" + strings.TrimPrefix(name, f.name("o")), Kind: what, At: f.now()})
	if what != set || rand.IntN(8) != 0 {
		return
	}
	reader := *f.session
	reader.token, reader.nodes = token, []int{rand.IntN(len(f.cluster.Nodes))}
	f.reads.Go(func() {
		t, reply := reader.try(reader.command("GET", name))
		f.mu.Lock()
		defer f.mu.Unlock()
		if ch := &st.Changes[i]; t.Outcome == "" && len(reply.Elems) == 2 {
			ch.Read, ch.Missed = true, reply.Elems[1].Kind == resp.Null
		}
	})
}

// checkWatches follows checkAnswers, which works out the calls' pasts.
func (r *run) checkWatches() {
	r.verdict[heardAll].moot, r.verdict[heardFresh].moot = true, true
	resets := 0
	for _, rec := range r.records {
		for _, st := range rec.Watched {
			r.checkStretch(rec, st)
		}
		resets += max(len(rec.Watched)-1, 0)
	}
	r.note(heardAll, "%d resets", resets)
}

func (r *run) checkStretch(rec *record, st *stretch) {
	changesOf := map[string][]int{}
	for i, ch := range st.Changes {
		changesOf[ch.Key] = append(changesOf[ch.Key], i)
		if writes := r.writes[ch.Key]; ch.Read && !slices.ContainsFunc(writes, func(w *event) bool { return w.Kind != set }) {
			r.verdict[heardFresh].moot = false
			if r.count(heardFresh); ch.Missed {
				r.fail(heardFresh, fmt.Sprintf("recorder %d heard of %s at %v, and a read with that token missed it", rec.Index, ch.Key, ch.At), writes...)
			}
		}
	}
	for key, writes := range r.writes {
		if !ownKeyText.MatchString(key) || slices.ContainsFunc(writes, func(w *event) bool { return w.Kind == fill || !w.answered() }) {
			continue
		}
		last := slices.MaxFunc(writes, func(a, b *event) int { return cmp.Compare(a.began(), b.began()) })
		due := sort.Search(len(st.Covered), func(i int) bool { return r.byID[st.Covered[i].Call].past.has(last) })
		if due == len(st.Covered) || r.latest(rec.Index, last.from.Index, st.From) >= last.began() {
			continue
		}
		r.verdict[heardAll].moot = false
		r.count(heardAll)
		heard := changesOf[key][:sort.SearchInts(changesOf[key], st.Covered[due].Changes)]
		if len(heard) == 0 || st.Changes[heard[len(heard)-1]].Kind != last.Kind {
			r.fail(heardAll, fmt.Sprintf("recorder %d's cursor passed the last write of %s, with no event for it", rec.Index, key), last, r.byID[st.Covered[due].Call])
		}
	}
}
