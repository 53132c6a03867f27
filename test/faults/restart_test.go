package faults

import (
	"testing"
	"time"
)

func TestAllProcessesRestart(t *testing.T) {
	for _, c := range []struct {
		name    string
		regions int
		clean   bool
		flags   []string
	}{
		{"killed", 2, false, nil},
		{"killed, with no other region to ask", 1, false, nil},
		{"stopped cleanly", 2, true, nil},
		{"killed, syncing always", 1, false, []string{"--sync=always"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := start(t, c.regions, 3, c.flags...)
			l := r.startBookings(4*time.Second, anyMayAbort)
			for range 2 {
				if c.clean {
					r.dev.Stop()
				} else {
					r.dev.Kill()
				}
				for _, n := range r.file.Nodes {
					r.pool.Forget(n.Addr)
				}
				r.startAgain()
				time.Sleep(time.Second)
			}
			l.finish()
		})
	}
}
