package mixed

import (
	"fmt"
	"testing"
)

func TestKeysShareAPrefixUpToTheFirstColon(t *testing.T) {
	for _, c := range []struct{ key, kin, stranger string }{
		{"fare:1", "fare:2:tax", "fares:1"},
		{"fare", "", ":fare"},
		{"waypoint:group:shop:BA", "waypoint:group:shop:LH", "waypoint:group:search:BA"},
		{"waypoint:group:BA", "waypoint:group:LH", "BA"},
	} {
		var s Set
		if s.Add(PrefixOf([]byte(c.key))); !s.Has([]byte(c.kin)) || s.Has([]byte(c.stranger)) {
			t.Errorf("%q must mix %q, and not %q", c.key, c.kin, c.stranger)
		}
	}
}

func TestAFullSetHasEveryPrefixAndSoDoesItsCopy(t *testing.T) {
	var s, copied Set
	for i := range 2 * MaxPrefixes {
		known := s.Len()
		s.Add(PrefixOf(fmt.Appendf(nil, "%d:", i)), PrefixOf([]byte("0:")))
		copied.Add(s.Since(known)...)
		if got := copied.Has([]byte("fare:1")); got != (i >= MaxPrefixes) || s.Len() != min(i, MaxPrefixes)+1 {
			t.Fatalf("after %d prefixes, the set has %d, and another is mixed: %v", i+1, s.Len(), got)
		}
	}
}
