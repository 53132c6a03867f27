package token

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// ofBooking returns the token of a session that has read in six regions, and has just written.
func ofBooking(step stamp.Time) Token {
	now := 1_800_000_000*stamp.Second + step
	t := Token{Cluster: 7, Now: now, Visited: 1, Values: true}
	for r := range stamp.Time(6) {
		t.Cut[r] = now - 9*stamp.Millisecond - r*31*stamp.Millisecond
	}
	t.Wrote(Write{Safe: now - 200, Tag: 99})
	return t
}

func BenchmarkParser(b *testing.B) {
	texts := [...][]byte{[]byte(new(ofBooking(0)).String()), []byte(new(ofBooking(1)).String())}
	var p Parser
	var t Token
	for i := 0; b.Loop(); i++ {
		if _, err := p.Parse(7, texts[i%2], &t); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkAppend(b *testing.B) {
	t, text := ofBooking(0), []byte(nil)
	for b.Loop() {
		text = t.Append(text[:0])
	}
}

func BenchmarkWrote(b *testing.B) {
	before := ofBooking(0)
	for b.Loop() {
		t := before
		t.Wrote(Write{Safe: t.Now + 1})
	}
}
