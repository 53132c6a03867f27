package token

import (
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Shed drops the remnants that a server has judged: those whose times were in sent, and which
// its reply has left behind. The reply must be in the Set, and come from a server, or from a
// service that itself drops only what a server has judged.
func (s *Set) Shed(sent, reply string) error {
	if len(s.remnants) == 0 {
		return nil
	}
	asked, answered := partsOf(sent), partsOf(reply)
	s.remnants = slices.DeleteFunc(s.remnants, func(r Token) bool {
		passed := slices.ContainsFunc(answered, func(t Token) bool { return t.Cluster == r.Cluster && t.drops(&r) })
		return passed && anyHas(asked, r.Cluster, r.Restart, r.Cut) && anyHas(asked, r.Cluster, r.Previous, r.Before)
	})
	for i := range answered { // what these still have is yet to be judged
		if err := s.Add(&answered[i]); err != nil {
			return err
		}
	}
	return nil
}

// partsOf returns the joined tokens that this release can read.
func partsOf(text string) (parts []Token) {
	for one := range strings.SplitSeq(text, ".") {
		if part, err := Parse([]byte(one)); err == nil {
			parts = append(parts, part)
		}
	}
	return parts
}

// anyHas asks for just these times under the restart's name, since later ones may lie past an outage.
func anyHas(tokens []Token, cluster uint32, restart stamp.Time, times stamp.Vector) bool {
	return times.Max() == 0 || slices.ContainsFunc(tokens, func(t Token) bool {
		return t.Cluster == cluster && (t.Restart == restart && t.Past() == times || t.Previous == restart && t.Before == times)
	})
}
