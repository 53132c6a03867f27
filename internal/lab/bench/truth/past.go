package truth

// Mark says that a feed's writes up to Step are in a causal past.
type Mark struct {
	Feed, Step uint32
}

// Past is the part of a session's causal past that feeds wrote. A session meets
// a few dozen feeds, so a short list beats a map.
type Past []Mark

// Step returns the last step of feed in p, or 0.
func (p Past) Step(feed int) uint32 {
	for _, m := range p {
		if m.Feed == uint32(feed) {
			return m.Step
		}
	}
	return 0
}

// Add raises p to include marks.
func (p *Past) Add(marks ...Mark) {
next:
	for _, m := range marks {
		for i, have := range *p {
			if have.Feed == m.Feed {
				(*p)[i].Step = max(have.Step, m.Step)
				continue next
			}
		}
		*p = append(*p, m)
	}
}
