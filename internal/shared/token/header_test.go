package token

import "testing"

func TestAHeaderDoesNotStandForALaterBypassOfItsKeys(t *testing.T) {
	marked := func(bypass Bypass) Marked { return Marked{tokens: []Token{{Cluster: 1, Now: 9, Bypass: bypass}}} }
	undated, early, late := Bypass{Keys: 1}, Bypass{Keys: 1, At: 5}, Bypass{Keys: 1, At: 6}
	for _, c := range []struct {
		header, session Bypass
		stands          bool
	}{{early, early, true}, {late, early, true}, {undated, early, true}, {early, late, false}, {early, undated, false}} {
		if err := marked(c.header).CheckBypass(marked(c.session)); (err == nil) != c.stands {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
