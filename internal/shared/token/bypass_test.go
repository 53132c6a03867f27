package token

import (
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestABypassTravelsInTheToken(t *testing.T) {
	fare, seat, other := []byte("fare"), []byte("seat"), []byte("other")
	for _, begun := range []Token{{}, {Cluster: 9, Now: 1000, Cut: stamp.Vector{700}}, {Cluster: 9, Now: 1000, Restart: 5}} {
		got, err := Parse([]byte(BypassOf(fare) + "." + begun.String() + "." + BypassOf(seat)))
		if err != nil || !got.Bypass.Covers(fare) || !got.Bypass.Covers(seat) || got.Bypass.Covers(other) || HasBypass(begun.String()) {
			t.Fatalf("got %+v, %v", got, err)
		}
		if begun.Cluster != 0 {
			got.DateBypass(2000)
			got.DateBypass(3000)
			if got.Bypass.At != 2000 {
				t.Errorf("it is dated %d", got.Bypass.At)
			}
		}
		if again, err := Parse([]byte(got.String())); err != nil || again != got || !HasBypass(got.String()) {
			t.Errorf("%+v came back as %+v, %v", got, again, err)
		}
		if later, _ := Parse([]byte(got.String() + "." + BypassOf(fare))); later.Bypass.At != 0 {
			t.Errorf("a second bypass kept the time of the first")
		}
	}
	for _, text := range []string{"db-0000000000000000", "db-000000000000000g", "db-1"} {
		if _, err := Parse([]byte(text)); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestABypassFitsIn128BytesWhateverTheTimes(t *testing.T) {
	const now = 1<<56 - 1
	for _, restart := range []stamp.Time{0, now} {
		worst := Token{Cluster: 1, Era: now, Now: now, Restart: restart, Bypass: Bypass{Keys: bitOf([]byte("fare")), At: 1}}
		for r := range stamp.Region(6) {
			worst.Cut[r], worst.Before[r] = 1, now-1
		}
		for i := range MaxRecent {
			worst.Wrote(Write{Safe: stamp.Time(2 + i), Tag: uint16(i)})
		}
		text := worst.String()
		if got, err := Parse([]byte(text)); err != nil || len(text) > 171 || !got.Bypass.Covers([]byte("fare")) {
			t.Errorf("%d characters: %+v, %v", len(text), got, err)
		}
	}
}
