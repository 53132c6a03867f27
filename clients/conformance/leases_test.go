//go:build node

package conformance

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// leaseTerm is how long a server keeps a lease that is not renewed.
const leaseTerm = 500 * time.Millisecond

// keptLease is a relay that keeps a lease for its first holder. A stall may end the server's
// own, or have another replica give a second.
type keptLease struct {
	*stage
	cache []string
	loads atomic.Int32
	// heldBack says that the server itself has made a caller wait, and renewed that the
	// holder has renewed its lease twice within a term.
	heldBack, renewed atomic.Bool
}

const noTicket = "$-1\r\n$-1\r\n"

// mustWait is the reply to a WP.LOAD whose key another caller is loading.
func mustWait(words []string) []byte {
	return append(resp.AppendBulk(resp.AppendArray(nil, 3), words[2]), noTicket...)
}

func (s *stage) keepLease() *keptLease {
	l := &keptLease{stage: s}
	var holder string
	var renewedAt time.Time
	keep := func(words []string, pass func() []byte) []byte {
		reply := pass()
		switch {
		case words[0] != "WP.LOAD" || len(words) < 5 || bytes.Contains(reply, []byte("\r\nrow\r\n")):
		case words[3] == "RENEW":
			l.renewed.Store(l.renewed.Load() || time.Since(renewedAt) < leaseTerm)
			renewedAt = time.Now()
		case words[3] != "LEASE":
		case bytes.HasSuffix(reply, []byte(noTicket)):
			l.heldBack.Store(true)
		case holder == "":
			holder = words[4]
		case holder != words[4]:
			return mustWait(words)
		}
		return reply
	}
	// A client that has just found all its servers silent falls back at once, however patient it is.
	// With so many addresses, every caller has a call on its way long before that.
	r := &relay{server: s.cluster.Node("us-east-2").Addr, steady: true, hidden: s.hidden, meddle: keep}
	for range 16 {
		l.cache = append(l.cache, s.listen(r)...)
	}
	return l
}

// load is a loader's work, which lasts until others wait for it.
func (l *keptLease) load() {
	if l.loads.Add(1) == 1 {
		testutil.Eventually(l.T, "the server makes another caller wait", func() bool { return l.heldBack.Load() || l.loads.Load() > 1 })
	}
}

// crowd makes one read in many sessions at once, which must share one load.
func (l *keptLease) crowd(result string, read step) {
	const crowd = 20
	l.want("nil", l.cache, l.get("warm-up"))
	var callers sync.WaitGroup
	for range crowd {
		callers.Go(func() {
			if _, got, _ := l.post("/run", []string{token.New}, l.encode(l.cache, read)); got != result {
				l.Errorf("got %.300q, want %.300q", got, result)
			}
		})
	}
	callers.Wait()
	_, fallbacks, _ := l.post("/run", []string{token.New}, l.encode(l.cache, step{Op: "fallbacks"}))
	if loads := l.loads.Load(); loads != 1 || fallbacks != "0" {
		l.Errorf("there were %d loads, and %s fallbacks", loads, fallbacks)
	}
}

func loadIsShared(s *stage) {
	lease := s.keepLease()
	lease.crowd("row", s.load("k", func() string { lease.load(); return "row" }))
}

func slowLoader(s *stage) {
	lease := s.keepLease()
	load := s.load("k", func() string {
		lease.load()
		time.Sleep(1700 * time.Millisecond)
		testutil.Eventually(s.T, "the lease is renewed in time", lease.renewed.Load)
		return "row"
	})
	load.TTLMs = 1500
	lease.crowd("row", load)
}

// The relay keeps the lease for its first holder, so no stall can end it. The load lasts until its
// holder has renewed the lease, and another caller has asked for it, after 6 s.
func verySlowLoader(s *stage) {
	var holder string
	var began time.Time
	var late sync.Map
	cache := s.relayTo(s.east[0], func(words []string, pass func() []byte) []byte {
		if words[0] != "WP.LOAD" || len(words) < 5 {
			return pass()
		}
		if holder == "" {
			holder, began = words[4], time.Now()
		}
		late.Store(words[3], time.Since(began) > 6*time.Second)
		if reply := pass(); words[4] == holder || bytes.Contains(reply, []byte("\r\nrow\r\n")) {
			return reply
		}
		return mustWait(words)
	})
	waited, wait := make(chan string, 1), s.encode(cache, s.load("k", func() string { return "loaded twice" }))
	load := s.load("k", func() string {
		go func() { _, got, _ := s.post("/run", []string{token.New}, wait); waited <- got }()
		for _, verb := range []string{"RENEW", "LEASE"} {
			testutil.Eventually(s.T, "a late "+verb+" comes", func() bool { is, _ := late.Load(verb); return is == true || len(waited) > 0 })
		}
		return "row"
	})
	s.want("row", cache, load)
	if got := <-waited; got != "row" {
		s.Errorf("the caller that waited got %q", got)
	}
}

func impatientCaller(s *stage) {
	impatient := s.load("k", func() string { return "loaded twice" })
	impatient.WaitMs = 100
	s.want("!TRYAGAIN", s.east, s.load("k", func() string {
		_, got, _ := s.post("/run", []string{token.New}, s.encode(s.east, impatient))
		return got
	}))
}
