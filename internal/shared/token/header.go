package token

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A stream's header leaves while its sender's session is still in use. Pins make the header's
// marks stand for what the session gains later. This file tells what they cannot stand for.

// ErrBeyondHeader is an error from Marked.Lacks.
var ErrBeyondHeader = errors.New("the stream's header cannot stand for this session")

// Marked is a text that may have tokens of several clusters, and marks.
type Marked struct {
	tokens []Token
	Marks  Marks
	// among says that the text allows for several clusters.
	among bool
}

// ParseMarked reads such a text.
func ParseMarked(text string) (Marked, error) {
	if strings.Count(text, ".") >= MaxJoined {
		return Marked{}, ErrTooMany
	}
	text, marks := CutMarks(text)
	all, err := parseSet([]byte(text))
	all.shareBypass()
	return Marked{append([]Token{all.first}, all.others...), marks, strings.HasPrefix(text, Among)}, err
}

// Lacks returns the session's marks that the header does not have. Once those are resolved, a pin in
// each cluster that the header marks makes it stand for the session, unless the error says otherwise.
func (header Marked) Lacks(session Marked) (lacking Marks, _ error) {
	if err := header.CheckBypass(session); err != nil {
		return nil, err
	}
	unmarked := func(cluster uint32) bool {
		if cluster == 0 { // every cluster
			return session.among || len(header.Marks) == 0
		}
		return header.Marks.RegionsOf(cluster) == 0
	}
	lacking = slices.DeleteFunc(slices.Clone(session.Marks), func(m Mark) bool { return header.Marks.Cover(Marks{m}) })
	if slices.ContainsFunc(lacking, func(m Mark) bool { return unmarked(m.Cluster) }) ||
		slices.ContainsFunc(session.tokens, func(t Token) bool { return unmarked(t.Cluster) && !header.has(&t) }) {
		return nil, fmt.Errorf("%w: it has since gained a past in a cluster for which the header has no mark", ErrBeyondHeader)
	}
	return lacking, nil
}

// CheckBypass fails if the session has bypassed the cache for a key since the header. No pin records that.
func (header Marked) CheckBypass(session Marked) error {
	if session.tokens[0].Bypass.Keys&^header.tokens[0].Bypass.Keys != 0 || slices.ContainsFunc(session.tokens, header.predatesBypass) {
		return fmt.Errorf("%w: it has since used a row that the cache did not take", ErrBeyondHeader)
	}
	return nil
}

// bypassSpread is how much later than a header's bypass the session's may be. Parallel calls give one bypass
// different times. The receiver takes only rows that were loaded a minute after the header's, from a standby that
// was under 30 s behind, so those are newer than both.
const bypassSpread = 30 * stamp.Second

// DateBypass gives the present time to each bypass that has none.
func (header Marked) DateBypass(now stamp.Time) {
	for i := range header.tokens {
		if b := &header.tokens[i].Bypass; b.Keys != 0 && b.At == 0 {
			b.At = now
		}
	}
}

// predatesBypass reports whether t has bypassed the cache again, perhaps for the same keys. A header
// whose bypass has no time yet cannot show that, so its receiver takes that bypass anew with each read.
func (header Marked) predatesBypass(t Token) bool {
	return slices.ContainsFunc(header.tokens, func(h Token) bool {
		return h.Cluster == t.Cluster && h.Bypass.At != 0 && t.Bypass.At > h.Bypass.At+bypassSpread
	})
}

func (header Marked) has(t *Token) bool {
	past := t.Past()
	return t.Now == 0 && t.Unanswered.Count == 0 || slices.ContainsFunc(header.tokens, func(h Token) bool {
		had := h.Past()
		return h.Cluster == t.Cluster && h.Now >= t.Now && h.Unanswered.Until >= t.Unanswered.Until && had.Covers(&past)
	})
}
