// Package truth knows what a session must see, without looking at its token.
//
// Every fare has one writer, a feed, which is one long session that writes its
// fares in an order fixed by a Schedule and takes a step only once the last is
// acknowledged. Whoever has seen step s of a feed therefore has steps 1 to s in
// their causal past, and any machine can work out from s alone which version of
// any of that feed's fares is the oldest still allowed. A Value names its step
// and the Past of its writer, which makes the knowledge transitive.
package truth

import "math/bits"

// Schedule deals fares out to feeds and fixes the order of each feed's writes.
//
// Fare n belongs to feed n mod Feeds. A feed's fares, most popular first, fall
// into levels of 1, 2, 4 and so on. Steps visit the levels in turn, and each
// level visits its fares in turn, so a fare's share of the feed's writes is
// about the inverse of its rank.
type Schedule struct {
	Fares, Feeds int
}

// Feed returns the feed that writes fare.
func (s Schedule) Feed(fare int) int { return fare % s.Feeds }

// Fare returns the fare that feed writes at step. Steps count from 1.
func (s Schedule) Fare(feed int, step uint32) int {
	levels := bits.Len(s.owned(feed))
	round, level := int(step-1)/levels, int(step-1)%levels
	first, size := s.level(feed, level)
	return (first+round%size)*s.Feeds + feed
}

// LastWrite returns the latest step up to limit that writes fare, or 0.
func (s Schedule) LastWrite(fare int, limit uint32) uint32 {
	feed, rank := s.Feed(fare), fare/s.Feeds
	levels, level := bits.Len(s.owned(feed)), bits.Len(uint(rank+1))-1
	first, size := s.level(feed, level)
	earliest := (rank-first)*levels + level + 1
	if int(limit) < earliest {
		return 0
	}
	return limit - uint32((int(limit)-earliest)%(size*levels))
}

func (s Schedule) owned(feed int) uint { return uint((s.Fares - feed + s.Feeds - 1) / s.Feeds) }

func (s Schedule) level(feed, level int) (firstRank, size int) {
	firstRank = 1<<level - 1
	return firstRank, min(1<<level, int(s.owned(feed))-firstRank)
}
