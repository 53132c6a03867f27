//go:build race

package control

import "runtime"

// In Go 1.26 the race detector crashes when a synctest bubble's timers fire on
// several processors at once (golang/go#78156).
func init() { runtime.GOMAXPROCS(1) }
