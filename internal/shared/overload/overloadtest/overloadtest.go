// Package overloadtest puts a Gate into overload without any load.
package overloadtest

import (
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/overload"
)

// Shut tells g of a growing queue an hour from its start. It then turns sessions
// away, until it hears of calls that did not wait.
func Shut(g *overload.Gate) {
	const calls = 10_000
	now := time.Hour
	for wait := 100 * time.Millisecond; !g.Shut(now); wait += wait / 2 {
		now += wait
		g.Note(now, overload.Calls{First: calls, Later: calls, Waited: calls * 2 * wait})
	}
}
