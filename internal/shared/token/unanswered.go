package token

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Unanswered stands for a session's writes that got no answer. Those may yet land, and the session's later
// writes, in any service, must come after them. A client says so by joining a text to its token:
//
//	w-<Until>-<Count>[-<its cluster in 8 hex digits>]
//
// It needs no knowledge of a token's bytes for that. A server takes the text into the token's time.
type Unanswered struct {
	// Until is no earlier than their IDs. If they had deadlines, it is a time by which those have passed.
	Until stamp.Time
	// Count is the length of their longest chain. Each write's version lies above that of the last, whatever its ID.
	Count uint32
}

// AboveToken is how far an ordinary write's version lies above its token's time, if its ID is older. The
// microsecond in between is for the message that was sent with that token.
const AboveToken = 2

const (
	unansweredPrefix = "w-"
	// countBits keeps a chain's versions within a token's allowed lead. A longer chain is of an outage in
	// which the IDs have long passed the token.
	countBits = 14
	// MaxUnanswered is the highest Count.
	MaxUnanswered = 1<<countBits - 1
)

// Then returns u followed by a write that can land until a time.
func (u Unanswered) Then(until stamp.Time) Unanswered {
	return Unanswered{max(u.Until, until), min(u.Count+1, MaxUnanswered)}
}

func (u *Unanswered) merge(o Unanswered) {
	u.Until, u.Count = max(u.Until, o.Until), max(u.Count, o.Count)
}

// Text returns what a client joins to its token. The cluster is zero if it does not know that.
func (u Unanswered) Text(cluster uint32) string { return string(u.appendText(nil, cluster)) }

func (u Unanswered) appendText(dst []byte, cluster uint32) []byte {
	if dst = fmt.Appendf(dst, "%s%d-%d", unansweredPrefix, u.Until, u.Count); cluster != 0 {
		dst = fmt.Appendf(dst, "-%08x", cluster)
	}
	return dst
}

// parseUnanswered takes only what Text returns.
func (t *Token) parseUnanswered(text []byte) error {
	untilText, rest, _ := bytes.Cut(text[len(unansweredPrefix):], []byte{'-'})
	countText, clusterText, _ := bytes.Cut(rest, []byte{'-'})
	until, _ := strconv.ParseUint(string(untilText), 10, timeBits-1)
	count, _ := strconv.ParseUint(string(countText), 10, countBits)
	cluster, _ := strconv.ParseUint(string(clusterText), 16, 32)
	t.Unanswered, t.Cluster = Unanswered{stamp.Time(until), uint32(count)}, uint32(cluster)
	if count == 0 || t.Unanswered.Text(t.Cluster) != string(text) {
		return ErrDamaged
	}
	if cluster != 0 {
		t.Era = NoEra
	}
	return nil
}

// PassUnanswered moves the token's time to the versions of its unanswered writes, as their replies would have.
// The result depends only on the token. No write may begin with it before the time that this returns.
func (t *Token) PassUnanswered() (until stamp.Time) {
	u := t.Unanswered
	if u.Count != 0 {
		t.Now, t.Unanswered = max(t.Now, u.Until)+AboveToken*stamp.Time(u.Count), Unanswered{}
	}
	return u.Until
}

// HasUnanswered reports whether a text has any.
func HasUnanswered(text string) bool {
	return strings.HasPrefix(text, unansweredPrefix) || strings.Contains(text, "."+unansweredPrefix)
}

// UnansweredIn returns those of a text that may be of a cluster, or for zero of any.
func UnansweredIn(text string, cluster uint32) (all Unanswered) {
	for part := range strings.SplitSeq(text, ".") {
		var t Token
		if strings.HasPrefix(part, unansweredPrefix) && t.parseUnanswered([]byte(part)) == nil && (cluster == 0 || t.Cluster == 0 || t.Cluster == cluster) {
			all.merge(t.Unanswered)
		}
	}
	return all
}
