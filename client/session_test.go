package client_test

import (
	"encoding/base64"
	"encoding/binary"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestForkAndMerge(t *testing.T) {
	s, err := client.Import(tokenAt(0, 5))
	must(t, err)
	branch := s.Fork()
	must(t, branch.Merge(tokenAt(1, 6)+"."+tokenAt(2, 7)))
	if got := cutOf(t, s); got != (stamp.Vector{5}) {
		t.Errorf("the fork moved its parent to %v", got)
	}
	must(t, s.Merge(branch.Export()))
	if got := cutOf(t, s); got != (stamp.Vector{5, 6, 7}) {
		t.Errorf("merged to %v", got)
	}
}

func TestBadTokenLeavesTheSessionAsItWas(t *testing.T) {
	good := tokenAt(0, 5)
	foreign := token.New
	for cluster := range uint32(token.MaxClusters) {
		foreign += "." + (&token.Token{Cluster: 8 + cluster, Now: 1}).String()
	}
	for _, bad := range []string{"", good[:len(good)-2], good + ".", "a b", foreign, laterFormat() + ".\r\n"} {
		s, err := client.Import(good)
		must(t, err)
		wantError(t, s.Merge(bad), client.ErrBadToken)
		if s.Export() != good {
			t.Errorf("%q changed the session", bad)
		}
	}
}

func laterFormat() string {
	body := append([]byte{200}, make([]byte, 20)...)
	sum := uint32(xxhash.Sum64(body))
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(body, sum))
}

func TestTokenOfALaterReleaseIsLeftForTheServerToMerge(t *testing.T) {
	s, err := client.Import(laterFormat())
	must(t, err)
	must(t, s.Merge(tokenAt(0, 5)))
	must(t, s.Merge(s.Export()))
	if want := tokenAt(0, 5) + "." + laterFormat(); s.Export() != want {
		t.Errorf("got %s, want %s", s.Export(), want)
	}
}
