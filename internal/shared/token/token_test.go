package token

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestSixRegionsFitIn128BytesWhateverTheTimes(t *testing.T) {
	worst := Token{Cluster: 1, Era: 1<<56 - 1, Now: 1<<56 - 1, Visited: 0xff}
	for r := range stamp.Region(6) {
		worst.Cut[r] = 1
	}
	for i := range MaxRecent {
		worst.Wrote(Write{Safe: stamp.Time(2 + i), Tag: uint16(i)})
	}
	if text := worst.String(); len(text) > 171 {
		t.Errorf("the token has %d characters", len(text))
	}
}

func TestTextKeepsEveryField(t *testing.T) {
	want := Token{Cluster: 9, Era: 500, Now: 1000, Cut: stamp.Vector{700, 0, 800}, Visited: 5}
	want.Wrote(Write{Safe: 900, Tag: 1<<tagBits - 1, Region: 7, Replica: 2})
	if got, err := Parse([]byte(want.String())); err != nil || got != want {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestFoldingAWriteFoldsAllOlderOnes(t *testing.T) {
	var tok Token
	const hash = 3 << (64 - tagBits)
	tok.Wrote(Write{Safe: 10, Tag: 1, Region: 1})
	tok.Wrote(Write{Safe: 20, Tag: TagOf(hash)})
	tok.Wrote(Write{Safe: 30, Tag: 2})
	if w, only := tok.FoldKey(hash); !only || w.Safe != 20 {
		t.Errorf("folded %+v, %v", w, only)
	}
	if tok.Cut != (stamp.Vector{20, 10}) || len(tok.Recent()) != 1 {
		t.Errorf("got %+v", tok)
	}
}

func TestJoinedTokensLoseNoWrite(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var texts []string
	var want stamp.Vector
	for range 64 {
		branch := Token{Cluster: 1}
		for range random.IntN(8) {
			w := Write{Safe: 1 + stamp.Time(random.IntN(1000)), Region: stamp.Region(random.IntN(6)), Tag: uint16(random.IntN(9))}
			branch.Wrote(w)
			want.Raise(w.Region, w.Safe)
		}
		texts = append(texts, branch.String())
	}
	if got, err := Parse([]byte(strings.Join(texts, "."))); err != nil || got.Past() != want {
		t.Errorf("got %v, %v; want %v", got.Past(), err, want)
	}
}

func TestJoinedTokensKeepAnEraOnlyIfAllShareIt(t *testing.T) {
	in := func(era stamp.Time) string { return (&Token{Cluster: 1, Era: era, Now: 5}).String() }
	for text, want := range map[string]stamp.Time{
		"new." + in(70) + ".new." + in(70): 70, in(0) + "." + in(70): MixedEras, in(90) + "." + in(70) + "." + in(70): MixedEras,
		in(NoEra) + ".new": NoEra, in(NoEra) + "." + in(70): 70, in(0) + "." + in(NoEra): 0,
	} {
		if got, err := Parse([]byte(text)); err != nil || got.Era != want {
			t.Errorf("%s is of era %d, %v; want %d", text, got.Era, err, want)
		}
	}
}

func TestBadTextNamesItsCause(t *testing.T) {
	good, other := (&Token{Cluster: 1, Now: 5}).String(), (&Token{Cluster: 2, Now: 5}).String()
	for text, want := range map[string]error{
		"": ErrEmpty, good + ".": ErrEmpty, good[1:]: ErrDamaged, good + "A": ErrDamaged, good + "." + other: ErrForeign,
		strings.Repeat("new.", MaxJoined) + "new": ErrTooMany,
	} {
		if _, err := Parse([]byte(text)); !errors.Is(err, want) {
			t.Errorf("%.40q: got %v, want %v", text, err, want)
		}
	}
}
