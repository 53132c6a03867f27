package wal

import (
	"os"
	"testing"
	"time"
)

func TestAReleaseThatMayHaveLostPowerDoesNotPassForKilled(t *testing.T) {
	for name, rebooted := range map[string]bool{"killed in a container": false, "rebooted": true} {
		t.Run(name, func(t *testing.T) {
			r := killedRelease(t)
			r.releaseDir = t.TempDir()
			if rebooted {
				r.boot, r.bootedAt = r.boot+1, time.Now().Add(time.Hour)
			}
			for range 2 { // the finding stands until the next batch
				if found := r.reopen(); found.Whole || found.Copied != rebooted {
					t.Errorf("%+v", found)
				}
			}
		})
	}
}

func TestARebootMakesNoOtherJournalACopy(t *testing.T) {
	r := newRig(t)
	r.add(2)
	r.reboot()
	r.bootedAt = time.Now().Add(time.Hour)
	r.expect(Recovery{Problem: "was not closed"}, 2)
	r.add(1)
	r.must(r.Close())
	r.must(os.Remove(r.path(witnessName))) // as the first release stops
	r.expect(whole, 3)
}
