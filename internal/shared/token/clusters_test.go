package token_test

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestServerTakesItsOwnTokenAndReturnsTheOthers(t *testing.T) {
	of := func(cluster uint32, now stamp.Time) string {
		return (&token.Token{Cluster: cluster, Now: now}).String()
	}
	for _, c := range []struct {
		text, own, others string
		err               error
	}{
		{text: "new." + of(1, 5), own: of(1, 5)},
		{text: "new." + of(2, 5), own: "new", others: "." + of(2, 5)},
		{text: "new." + of(2, 5) + "." + of(1, 6) + "." + of(2, 7) + "." + of(1, 4), own: of(1, 6), others: "." + of(2, 7)},
		{text: "new." + of(1, 1) + "." + of(2, 1) + "." + of(3, 1) + "." + of(4, 1), own: of(1, 1), others: "." + of(2, 1) + "." + of(3, 1) + "." + of(4, 1)},
		{text: "new." + of(2, 1) + "." + of(3, 1) + "." + of(4, 1) + "." + of(5, 1), err: token.ErrTooManyClusters},
		{text: "new." + of(2, 5) + "." + of(1, 5)[1:], err: token.ErrDamaged},
		{text: "new.", err: token.ErrEmpty},
		{text: of(1, 5) + "." + of(2, 5), err: token.ErrForeign},
	} {
		own, others, err := token.ParseFor(1, []byte(c.text))
		if !errors.Is(err, c.err) || err == nil && (own.String() != c.own || string(others) != c.others) {
			t.Errorf("%s: got %s, %q and %v", c.text, own.String(), others, err)
		}
	}
	if got := token.ClusterOf(of(0xfeedbeef, 1) + "." + of(2, 1)); got != 0xfeedbeef || token.ClusterOf("new") != 0 {
		t.Errorf("the first cluster is %x", got)
	}
}

func TestBypassReachesEveryCluster(t *testing.T) {
	key, second := []byte("fare"), (&token.Token{Cluster: 2, Now: 5}).String()
	first, _, err := token.ParseFor(1, []byte("new."+(&token.Token{Cluster: 1, Now: 5}).String()+"."+token.BypassOf(key)))
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{first.String(), first.String() + "." + second, token.BypassOf(key) + "." + (&token.Token{Cluster: 3, Now: 5}).String() + "." + second} {
		if own, _, err := token.ParseFor(2, []byte("new."+text)); err != nil || !own.Bypass.Covers(key) {
			t.Errorf("%s: got %+v, %v", text, own.Bypass, err)
		}
	}
}
