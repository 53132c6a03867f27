package token

import (
	"bytes"
	"errors"
	"testing"
)

func TestParserAgreesWithParseFor(t *testing.T) {
	a, b := (&Token{Cluster: 1, Now: 5}).String(), (&Token{Cluster: 1, Now: 9}).String()
	both := Among + a + "." + (&Token{Cluster: 2, Now: 7}).String()
	var p Parser
	for _, text := range []string{"", a, a, b, "junk", "junk", b, "", New, New, a + "." + b, a + "." + b, both, both, a} {
		want, wantOthers, wantErr := ParseFor(1, []byte(text))
		got := Token{Cluster: 7}
		others, err := p.Parse(1, []byte(text), &got)
		if !errors.Is(err, wantErr) || err == nil && (got != want || !bytes.Equal(others, wantOthers)) {
			t.Errorf("%q: got %v, %q, %v; want %v, %q, %v", text, got, others, err, want, wantOthers, wantErr)
		}
	}
}
