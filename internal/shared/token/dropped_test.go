package token

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

const (
	restarts = 5
	day      = 86_400 * stamp.Second
)

func restartName(n int) stamp.Time { return 1_800_000_000*stamp.Second + stamp.Time(n)*day }

// livedThrough returns the token of a session that read and wrote after each of these restarts.
func livedThrough(random *rand.Rand, regions int, numbers ...int) Token {
	t := Token{Cluster: 1}
	for _, n := range numbers {
		if n > 0 {
			t.Cross(restartName(n))
		}
		var seen stamp.Vector
		for r := range regions {
			seen[r] = restartName(n) + stamp.Time(random.Int64N(int64(stamp.Second)))
		}
		t.Saw(&seen, 0)
		for range MaxRecent {
			t.Wrote(Write{Safe: t.Now + 1000})
		}
	}
	return t
}

func mergeInSet(text string) string {
	var all Set
	for part := range strings.SplitSeq(text, ".") {
		t := testutil.Must(Parse([]byte(part)))
		if err := all.Add(&t); err != nil {
			panic(err)
		}
	}
	return string(all.Append(nil))
}

// claims reports whether a server sees in the text a time above reached under that restart's name.
func claims(text string, name, reached stamp.Time) bool {
	merged, _, err := ParseFor(1, []byte(Among+text))
	if err != nil {
		panic(err)
	}
	return slices.ContainsFunc(append(merged.Dropped([]byte(text)), merged), func(t Token) bool {
		past := t.Past()
		return t.Restart == name && past.Max() > reached || t.Previous == name && t.Before.Max() > reached
	})
}

func TestASetShowsALostHistoryJustIfOneOfItsTokensDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var parts []string
		for range 2 + random.IntN(4) {
			numbers := random.Perm(restarts)[:1+random.IntN(3)]
			slices.Sort(numbers)
			part := livedThrough(random, 1+random.IntN(6), numbers...)
			parts = append(parts, part.String())
		}
		joined := strings.Join(parts, ".")
		merged := mergeInSet(joined)
		if again := mergeInSet(merged + "." + merged); again != merged {
			t.Fatalf("%s, merged with itself, is %s", merged, again)
		}
		_, elsewhere, err := ParseFor(2, []byte(Among+joined))
		testutil.NoError(t, err)
		for n := range restarts {
			name, reached := restartName(n), restartName(n)+stamp.Second/2
			if n == 0 {
				name = 0
			}
			want := slices.ContainsFunc(parts, func(part string) bool { return claims(part, name, reached) })
			for by, text := range map[string]string{"a client": merged, "another cluster": New + string(elsewhere)} {
				if claims(text, name, reached) != want {
					t.Fatalf("%s, merged by %s: a loss after restart %d should show: %t", joined, by, n, want)
				}
			}
		}
	}
}

func TestAServerReturnsNoRemnantOfItsOwnCluster(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	old, busy, foreign := livedThrough(random, 1, 0), livedThrough(random, 1, 1, 2), Token{Cluster: 2, Now: 1}
	text := mergeInSet(old.String() + "." + busy.String() + "." + foreign.String())
	if _, others, err := ParseFor(1, []byte(Among+text)); err != nil || string(others) != "."+foreign.String() {
		t.Errorf("got %s, %v", others, err)
	}
}

func TestAMergeWithAnOldTokenFitsWithThreeRegions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for regions := 1; regions <= 3; regions++ {
		for _, numbers := range [][]int{{0}, {1}, {0, 1}, {1, 2}, {1, 3}} {
			old, busy := livedThrough(random, regions, numbers...), livedThrough(random, regions, 2, 3)
			if text := mergeInSet(old.String() + "." + busy.String()); len(text) > encoding.EncodedLen(promisedBytes) {
				t.Errorf("%d regions, restarts %v: %d characters", regions, numbers, len(text))
			}
		}
	}
}

// This shows a bug that is still open.
func TestAMergeWithAnOldTokenFitsWithSixRegions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	old, busy := livedThrough(random, 6, 0, 1), livedThrough(random, 6, 2, 3)
	if text := mergeInSet(old.String() + "." + busy.String()); len(text) > encoding.EncodedLen(promisedBytes) {
		t.Skipf("expected to fail: each restart keeps a time for each region, which takes %d characters", len(text))
	}
	t.Error("this passes now, so make it an ordinary test")
}

// Replicas judge each region's time, so a later one of another region must not replace it.
func TestARemnantKeepsTheTimeOfEveryRegion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	old, busy := livedThrough(random, 3, 0, 1), livedThrough(random, 3, 2, 3)
	text := []byte(mergeInSet(old.String() + "." + busy.String()))
	merged := testutil.Must(Parse(text))
	if got := merged.Dropped(text); len(got) != 1 || got[0].Past() != old.Past() || got[0].Before != old.Before {
		t.Errorf("%+v stands for %+v", got, old)
	}
}
