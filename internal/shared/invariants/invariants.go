// Package invariants asserts what the protocol relies on, in builds with the tag
// "invariants". The tests use that tag, so a bug stops the simulator where it happens,
// not when a client first gets a wrong answer. Other builds compile the checks away:
//
//	if invariants.Enabled && !view.Covers(&horizon) {
//		invariants.Broken("view %v is below the horizon %v", view, horizon)
//	}
package invariants

import "fmt"

// Broken stops the program.
func Broken(format string, args ...any) {
	panic("broken invariant: " + fmt.Sprintf(format, args...))
}
