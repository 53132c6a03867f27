package token

// Views judges whether reads that were made apart are one snapshot. The zero
// Views has none.
type Views struct {
	// past is the join of their tokens, and until how far all of them hold.
	past, until Token
	some, mixed bool
}

// Add takes the token that a view gave, and the one up to which its values hold.
func (v *Views) Add(t, until *Token) {
	if !v.some {
		v.some, v.past.Era, v.until = true, t.Era, *until
	}
	// A new session's views may come from both sides of a loss.
	v.mixed = v.mixed || t.Era != v.past.Era
	v.past.Saw(&t.Cut, t.Now)
	v.until.Cut.Limit(&until.Cut)
	v.until.Now = min(v.until.Now, until.Now)
}

// Agree reports whether the views are of one era, and each holds as far as all
// their tokens reach.
func (v *Views) Agree() bool {
	return !v.mixed && v.until.Cut.Covers(&v.past.Cut) && v.until.Now >= v.past.Now
}
