package server

import (
	"bufio"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

func TestOnlyTheRefusalOfDjangoRedisIncrementIsNoErrorReply(t *testing.T) {
	starting := startBare(t, 10)
	for script, want := range map[string]string{string(djangoIncrement): "TIMEOUT", strings.TrimSpace(string(djangoIncrement)): "-TIMEOUT"} {
		c := starting.dial()
		c.Send(string(resp.AppendCommand(nil, "EVAL", script, "1", "seats", "-1")))
		if got, err := bufio.NewReader(c).ReadString('\n'); !strings.HasPrefix(got, want) {
			t.Errorf("%q gave %q and %v; want %s", script, got, err, want)
		}
	}
}
