package wptest_test

import (
	"testing"

	"github.com/waypoint-cache/waypoint/client/wptest"
)

func TestScriptsEarlierWritesStandAfterItsError(t *testing.T) {
	cache, ctx := wptest.New(t), begin(t)
	cache.Define("fails", func(call func(string, ...string) any, _ []string) any {
		call("SET", "held")
		call("INCRBY", "1")
		return call("DEL")
	})
	if reply, err := cache.Eval(ctx, "k", "fails"); err == nil {
		t.Errorf("got %v", reply)
	}
	want(ctx, t, cache, "k", "held")
}
