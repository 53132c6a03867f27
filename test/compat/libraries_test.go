//go:build node

package compat

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestLibrariesThatNeedDecisions(t *testing.T) {
	addr := devtest.Start(t, devtest.Options{NoRace: true}).Node("us-east-1").Addr
	for _, name := range []string{"rate-limiter-flexible", "rate-limit-redis", "redlock", "async-cache-dedupe"} {
		t.Run(name, func(t *testing.T) {
			tryLibrary(t, addr, func() *exec.Cmd {
				return exec.CommandContext(t.Context(), "node", "clients/dist/libraries.js", name, addr)
			})
		})
	}
	python := devtest.InstallPython(t)
	for _, name := range []string{"django-cache", "django-sessions", "redis-py-lock"} {
		t.Run(name, func(t *testing.T) {
			tryLibrary(t, addr, func() *exec.Cmd { return python.Command("clients/libraries.py", name, addr) })
		})
	}
}

func refusalsAt(c *resptest.Conn) string {
	return string(regexp.MustCompile(`\brefusals:\d+`).Find(c.Do("INFO").Text))
}

// tryLibrary runs a trial, which uses new keys each time. These libraries give up at a timeout, so a
// failure does not count if a busy machine made the node refuse a command meanwhile.
func tryLibrary(t *testing.T, addr string, trial func() *exec.Cmd) {
	c := resptest.Dial(t, addr)
	for tries := 1; ; tries++ {
		before := refusalsAt(c)
		out, err := trial().CombinedOutput()
		if err == nil {
			return
		}
		if tries == 20 || refusalsAt(c) == before && !timedOut.Match(out) {
			t.Fatalf("%v\n%s", err, out)
		}
	}
}
