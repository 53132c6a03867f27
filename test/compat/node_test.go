//go:build node

package compat

import "testing"

func init() {
	for _, name := range []string{"connect-redis", "keyv"} {
		checks[name] = func(t *testing.T, addr string) {
			expecter(t)("ok")(run(t, "node", "clients/dist/frameworks.js", name, addr), nil)
		}
	}
	for _, name := range []string{"ioredis", "node-redis"} {
		checks[name] = func(t *testing.T, addr string) {
			expecter(t)("ok")(run(t, "node", "clients/dist/stock.js", name, addr), nil)
		}
		survivors[name] = func(t *testing.T, addr string) func() bool {
			return scriptRounds(t, "node", "clients/dist/cut-off.js", name, addr)
		}
	}
}
