package client

import "strings"

// OutdatedMark ends a copy of a request's token once its session has moved on. Other
// services refuse it, as Accept and Extract do outside that request. To Import and
// Merge it is still the past of the request's caller.
const OutdatedMark = ".old"

type watcherList struct {
	moved func()
	next  *watcherList
}

// Watch is for middleware. It has moved called after each call or merge that may have changed
// the session, before that returns. Parallel branches call it concurrently.
func (s *Session) Watch(moved func()) {
	for {
		next := s.watchers.Load()
		if s.watchers.CompareAndSwap(next, &watcherList{moved, next}) {
			return
		}
	}
}

func (s *Session) tellWatchers() {
	for w := s.watchers.Load(); w != nil; w = w.next {
		w.moved()
	}
}

// withoutOutdatedMarks is for values that are not all the past of a request or message.
func withoutOutdatedMarks(values []string) (plain []string) {
	for _, value := range values {
		plain = append(plain, strings.TrimSuffix(value, OutdatedMark))
	}
	return plain
}
