package topology

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// homely has three regions, and keeps "eu:" in the last two.
func homely() *Map {
	const eu = RegionSet(0b110)
	return &Map{
		Shards: 1, Regions: [stamp.MaxRegions]*Region{{Name: "a"}, {Name: "b"}, {Name: "c"}},
		Scopes: &Scopes{List: []Scope{{Prefix: "eu:", Regions: eu}}, Sets: []RegionSet{eu}},
	}
}

func (m *Map) change(c HomeChange) error {
	table, err := m.Scopes.ProposeHomes(c, m)
	if table.MovingHomes() {
		m.Scopes = table.CommitHomes()
	}
	return err
}

func (m *Map) homeOf(key string) Home { return m.Scopes.HomeOf([]byte(key), m) }

func TestTheLongestPrefixInAKeysScopeGivesItsHome(t *testing.T) {
	m := homely()
	for prefix, r := range map[string]stamp.Region{"cart:": 1, "cart:x": 2, "e": 2, "eu:cart:": 2} {
		if err := m.change(HomeChange{Do: SetHome, Prefix: prefix, Region: r}); err != nil {
			t.Fatal(err)
		}
	}
	for key, want := range map[string]stamp.Region{"seat": 0, "cart": 0, "cart:1": 1, "cart:x1": 2, "east": 2, "eu:seat": 1, "eu:cart:1": 2} {
		if got := m.homeOf(key).Region; got != want {
			t.Errorf("%q is decided in region %d, want %d", key, got, want)
		}
	}
}

func TestAKeysRuleNamesEveryRegionThatGaveItUp(t *testing.T) {
	keys := []string{"", "a", "ab", "abc", "b", "eu:", "eu:a", "eu:ab"}
	verbs := []HomeVerb{SetHome, SetHome, RemoveHome, VacateRegion}
	dice, moves := rand.New(rand.NewPCG(1, 2)), 0
	for range 200 {
		m, gaveUp := homely(), make([][stamp.MaxRegions]uint64, len(keys))
		for range 30 {
			before := *m
			if m.change(HomeChange{Do: verbs[dice.IntN(len(verbs))], Prefix: keys[dice.IntN(len(keys))], Region: stamp.Region(dice.IntN(3))}) != nil {
				continue
			}
			for k, key := range keys {
				was, is := before.homeOf(key), m.homeOf(key)
				if was.Region != is.Region {
					gaveUp[k][was.Region] = m.Scopes.Homes.Epoch
					moves++
				}
				for r, epoch := range gaveUp[k] {
					if owed := m.Scopes.Homes.Owed(is.Set, stamp.Region(r)); is.Since[r] < epoch || owed < is.Since[r] || !is.Set.Has(is.Region) {
						t.Fatalf("region %d gave up %q at epoch %d, and owes %d, but the rule is %+v", r, key, epoch, owed, is)
					}
				}
			}
		}
	}
	if moves < 1000 {
		t.Errorf("only %d keys moved", moves)
	}
}

func TestAHomeThatIsGoneMovesOnlyWhenResumed(t *testing.T) {
	m := homely()
	m.Regions[0].Retired = true
	if got := m.homeOf("seat").Region; got != 0 || len(m.Halts()) != 1 {
		t.Fatalf("the home is %d, with troubles %q", got, m.Halts())
	}
	if err := m.change(m.Resumption(0, 7)); err != nil {
		t.Fatal(err)
	}
	if got := m.homeOf("seat"); got.Region != 1 || got.Since[0] == 0 || m.Scopes.Homes.GivenUp[0] != 7 || len(m.Halts()) > 0 {
		t.Errorf("the rule is %+v, with troubles %q", got, m.Halts())
	}
}

func TestARegionThatAnEarlierReleaseWoundDownIsNoHome(t *testing.T) {
	m := homely()
	m.Scopes, m.Regions[0] = nil, &Region{Name: "a", Retired: true, WoundDown: true}
	if got := m.homeOf("seat"); got != (Home{Region: 1, Mode: Undeclared}) {
		t.Errorf("the rule is %+v", got)
	}
}

func TestBadHomesAreRefused(t *testing.T) {
	m := homely()
	m.Regions[2].Closed = true
	refused := func(prefix string, r stamp.Region, want string) {
		t.Helper()
		if err := m.change(HomeChange{Do: SetHome, Prefix: prefix, Region: r}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q in region %d: got %v, want %q", prefix, r, err, want)
		}
	}
	refused("eu:cart", 0, "kept only in b,c")
	refused("cart", 2, "being retired")
	refused("cart", 9, "no region")
	refused("cart\n", 1, "no control characters")
	refused("cart:*", 1, `as in "cart:"`)
	if _, err := m.Scopes.Propose(Scope{Prefix: "us:*", Regions: 1}, m); err == nil {
		t.Error("a scope was given to a pattern")
	}
	for i := range MaxHomes {
		if err := m.change(HomeChange{Do: SetHome, Prefix: fmt.Sprint(i), Region: 1}); err != nil {
			t.Fatal(err)
		}
	}
	refused("cart", 1, "256 prefixes")
}

func (m *Map) mustChange(t *testing.T, changes ...HomeChange) {
	t.Helper()
	for _, c := range changes {
		if err := m.change(c); err != nil {
			t.Fatal(err)
		}
	}
}

func (m *Map) rescope(t *testing.T, to Scope) {
	t.Helper()
	var err error
	if m.Scopes, err = m.Scopes.Propose(to, m); err != nil {
		t.Fatal(err)
	}
	for m.Scopes.Changing() {
		m.Scopes = m.Scopes.Advance(m, LeftLoss{})
	}
}

func TestAChangeOfScopeKeepsTheHomesThatItsRegionsAllow(t *testing.T) {
	m := homely()
	for prefix, r := range map[string]stamp.Region{"u": 2, "us:a": 1, "us:b": 0} {
		m.mustChange(t, HomeChange{Do: SetHome, Prefix: prefix, Region: r})
	}
	m.Scopes, _ = m.Scopes.ProposeHomes(HomeChange{Do: SetHome, Prefix: "us:c", Region: 1}, m) // it is interrupted
	for _, set := range []RegionSet{0b110, Everywhere} {
		m.rescope(t, Scope{Prefix: "us:", Regions: set})
		for key, want := range map[string]stamp.Region{"us:": 2, "us:a": 1, "us:b": 2, "us:c": 1, "uk": 2, "eu:": 1} {
			if got := m.homeOf(key).Region; got != want {
				t.Errorf("with the regions %03b, %q is decided in region %d, want %d", set, key, got, want)
			}
		}
	}
}

func TestRemovedRulesAreBoundedButKeepAHalt(t *testing.T) {
	m := homely()
	m.mustChange(t, HomeChange{Do: SetHome, Prefix: "cart:", Region: 2})
	m.Regions[2].Retired = true
	m.mustChange(t, HomeChange{Do: RemoveHome, Prefix: "cart:"})
	for i := range 3 * maxFollowers {
		prefix := fmt.Sprint(i, ":")
		m.mustChange(t, HomeChange{Do: SetHome, Prefix: prefix, Region: 1}, HomeChange{Do: RemoveHome, Prefix: prefix})
	}
	if n := len(m.Scopes.Homes.List); n > maxFollowers+1 {
		t.Errorf("%d rules are kept", n)
	}
	if cart, first, other := m.homeOf("cart:1"), m.homeOf("0:"), m.homeOf("seat"); cart.Since[2] == 0 || first.Since[1] == 0 || other.Since[2] != 0 {
		t.Errorf("the rules are %+v, %+v and %+v", cart, first, other)
	}
}

func TestAResumeOf2ca5181aCountsOnlyForTheRegionsThatItRetired(t *testing.T) {
	m, homes := homely(), Homes{Resumed: stamp.Vector{7, 7}}
	m.Regions[0] = &Region{Retired: true, RetiredByOldRelease: true}
	m.Regions[1] = &Region{Retired: true}
	m.Regions[2] = &Region{Retired: true, RetiredByOldRelease: true, WoundDown: true}
	for r, want := range []bool{true, false, true} {
		if _, got := homes.WrittenOff(stamp.Region(r), m); got != want {
			t.Errorf("region %d is written off: %t", r, got)
		}
	}
	if homes.Awaits(7) || !homes.Awaits(8) {
		t.Errorf("losses are accepted up to %d", homes.AcceptedThrough())
	}
}
