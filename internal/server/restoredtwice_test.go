package server

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// Each key is restored in both regions before either hears of the other's copy, and one then gives it a TTL.
func TestAnExpireHoldsForAValueThatTwoRegionsRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = 16
		cluster := startVirtual(t)
		regions := []*rawresp.Conn{cluster.connect(0), cluster.connect(1)}
		time.Sleep(time.Second)
		for i := range keys {
			key := fmt.Sprint("login:", i)
			var fills [][]string
			for _, c := range regions {
				miss := exchange(t, c, []string{"WP.LOAD", key, "new", "UNUSED"})[0]
				fills = append(fills, []string{"WP.FILL", key, "ada", "new", string(miss.Elems[2].Text), "WRITTEN"})
				time.Sleep(20 * time.Millisecond)
			}
			for r, c := range regions {
				if err := exchange(t, c, fills[r])[0].Err(); err != nil {
					t.Fatal(err)
				}
			}
			if changed := exchange(t, regions[i%2], []string{"EXPIRE", key, "3600"})[0]; changed.Int != 1 {
				t.Fatalf("EXPIRE gave %v", changed)
			}
		}
		time.Sleep(time.Second)
		for i := range keys {
			key := fmt.Sprint("login:", i)
			for r, c := range regions {
				if ttl := exchange(t, c, []string{"TTL", key})[0].Int; ttl < 3000 {
					t.Errorf("%s has a TTL of %d in region %d", key, ttl, r)
				}
			}
		}
	})
}
