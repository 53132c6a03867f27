//go:build node

package conformance

import (
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// spreadLarge writes so many values of 512 KiB at once.
func (s *stage) spreadLarge(writes int) step {
	spread := step{Op: "spread", Value: strings.Repeat("x", 512<<10)}
	for i := range writes {
		spread.Keys = append(spread.Keys, s.key(strconv.Itoa(i)))
	}
	return spread
}

// All of the client's connections share a link that carries one write at a time, in 100 ms.
func slowLink(s *stage) {
	const writes = 10
	var link sync.Mutex
	var copies atomic.Int32
	slow := func(words []string) bool {
		if words[0] == "WP.SET" {
			copies.Add(1)
			link.Lock()
			defer link.Unlock()
			time.Sleep(100 * time.Millisecond)
		}
		return true
	}
	cache := append(s.relayWith(s.east[0], slow), s.relayWith(s.east[0], slow)...)
	s.want("ok", cache, s.spreadLarge(writes))
	if copies.Load() > 2*writes {
		s.Errorf("%d writes were sent %d times", writes, copies.Load())
	}
}

// silencedByAWrite returns the address of a server that answers nothing from its first write on.
func (s *stage) silencedByAWrite() []string {
	var silent atomic.Bool
	return s.relayWith(s.east[0], func(words []string) bool {
		if silent.Load() || words[0] == "WP.SET" {
			silent.Store(true)
			<-s.Context().Done()
		}
		return true
	})
}

func largeWritesLeave(s *stage) {
	s.want("ok", append(s.silencedByAWrite(), s.relayTo(s.east[0], passOn)...), s.spreadLarge(16))
}

// The second server is taken for silent too, now and then, but answers.
func largeWritesLeaveForABusyServer(s *stage) {
	var writes atomic.Int32
	busy := s.relayWith(s.east[0], func(words []string) bool {
		if words[0] == "WP.SET" && writes.Add(1)%4 == 1 {
			time.Sleep(150 * time.Millisecond)
		}
		return true
	})
	s.want("ok", append(s.silencedByAWrite(), busy...), s.spreadLarge(16))
}
