package server

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Each command is sent with up to five arguments, so that most of them come as far as the gateway's refusal.
func TestANodeThatIsCutOffOutlivesEveryCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVirtual(t)
		cluster.sever()
		ask := func(words ...string) (resp.Value, error) {
			c := cluster.connect(0)
			defer c.Close()
			return c.Do(time.Minute, words...)
		}
		if v, err := ask("WP.RETAIN"); err != nil || v.Kind != resp.Error {
			t.Errorf("WP.RETAIN got %q, %v; want a refusal", v.Text, err)
		}
		for _, name := range slices.Sorted(maps.Keys(commands)) {
			args := []string{"1", "2", "3", "4", "5"}
			for n := range len(args) + 1 {
				if _, err := ask(append([]string{name}, args[:n]...)...); err != nil {
					t.Errorf("%s with %d arguments got no answer: %v", name, n, err)
				}
			}
		}
	})
}
