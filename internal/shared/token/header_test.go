package token

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAHeaderDoesNotStandForALaterBypassOfItsKeys(t *testing.T) {
	const undated, early, soonAfter, late = 0, stamp.Second, 31 * stamp.Second, 32 * stamp.Second
	marked := func(at stamp.Time) Marked {
		return Marked{tokens: []Token{{Cluster: 1, Now: late, Bypass: Bypass{Keys: 1, At: at}}}}
	}
	for _, c := range []struct {
		header, session, now stamp.Time
		stands               bool
	}{
		{early, early, late, true}, {late, early, late, true}, {undated, late, late, true},
		{early, soonAfter, late, true}, {early, undated, soonAfter, true}, // as from a parallel call
		{early, late, late, false}, {early, undated, late, false},
	} {
		session := marked(c.session)
		session.DateBypass(c.now)
		if err := marked(c.header).CheckBypass(session); (err == nil) != c.stands {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
