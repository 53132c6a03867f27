package oracle

import "testing"

func TestAFillBelowAKnownRevisionIsAnOldRow(t *testing.T) {
	for revision, wrong := range map[uint64]bool{0: false, 4: true, 5: false} {
		h := New(1)
		var past Past
		h.Follow(&past, h.Issue(&Write{Delete: true, Revision: 5}, Set{}))
		fill := h.Issue(&Write{Fill: &Moment{Writes: 1}, Revision: revision}, Set{})
		err := h.Check(&Read{Keys: []int{0}, Got: []int{fill}, End: Moment{Writes: 2}}, &past)
		if (err != nil) != wrong {
			t.Errorf("a fill of revision %d after a delete of 5 gave %v", revision, err)
		}
	}
}
