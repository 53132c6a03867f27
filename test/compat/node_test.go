//go:build node

package compat

import "testing"

func init() {
	for _, name := range []string{"ioredis", "node-redis"} {
		checks[name] = func(t *testing.T, addr string) {
			expecter(t)("ok")(run(t, "node", "clients/dist/stock.js", name, addr), nil)
		}
	}
}
