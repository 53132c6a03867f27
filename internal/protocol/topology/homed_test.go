package topology

import (
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestKeysWithNoRuleAreHomedOnlyInOneRegion(t *testing.T) {
	m := homely()
	m.Scopes.List = append(m.Scopes.List, Scope{Prefix: "one:", Regions: 1 << 2})
	for key, want := range map[string]string{"seat": "free", "eu:seat": "free", "one:seat": "c"} {
		if got := m.HomeName(m.homeOf(key)); got != want {
			t.Errorf("%q is %s, want %s", key, got, want)
		}
	}
	if m.Regions[1].Retired, m.Regions[2].Retired = true, true; !m.Scopes.IsHomed([]byte("seat"), m) {
		t.Error("the keys of the last region are free")
	}
}

// Tables spread slowly, so a proposal must be safe beside the table before it, and beside the one after.
func TestNoKeyIsDecidedWhileAnotherRegionMayWriteIt(t *testing.T) {
	keys := []string{"", "a", "ab", "abc", "b", "eu:", "eu:a"}
	verbs := []HomeVerb{SetHome, SetHome, FreeKeys, RemoveHome, VacateRegion}
	dice, fences := rand.New(rand.NewPCG(1, 2)), 0
	for range 200 {
		m := homely()
		for range 30 {
			before := m.Scopes
			proposed, err := before.ProposeHomes(HomeChange{Do: verbs[dice.IntN(len(verbs))], Prefix: keys[dice.IntN(len(keys))], Region: stamp.Region(dice.IntN(3))}, m)
			if err != nil || !proposed.MovingHomes() {
				continue
			}
			m.Scopes = proposed.CommitHomes()
			for _, name := range keys {
				key, rule := []byte(name), m.homeOf(name)
				was, wasHomed := before.WrittenIn(key)
				_, confined := proposed.WrittenIn(key)
				is, homed := m.Scopes.WrittenIn(key)
				if confined != (wasHomed || homed) || proposed.IsHomed(key, m) != (wasHomed && homed) {
					t.Fatalf("%q goes from %t to %t, and the proposal has it confined (%t) or decided", name, wasHomed, homed, confined)
				}
				if !homed || wasHomed && was == is {
					continue
				}
				if fences++; rule.Fence != m.Scopes.Homes.Epoch || wasHomed && m.Scopes.Moved(key) == nil {
					t.Fatalf("%q has come to region %d with the rule %+v", name, is, rule)
				}
			}
		}
	}
	if fences < 1000 {
		t.Errorf("only %d keys got a home", fences)
	}
}

func TestASuggestedPrefixCanBeTyped(t *testing.T) {
	for key, want := range map[string]string{
		"lock:7": "lock:", ":1:views": ":1:", "counter": "counter", "a b:c": "a", "$(x):1": "", "\xff": "", "rl*:": "rl", "": "",
	} {
		if got := SuggestPrefix([]byte(key)); got != want {
			t.Errorf("%q gives %q, want %q", key, got, want)
		}
	}
}
