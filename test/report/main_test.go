package main

import (
	"io"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/test/steal"
)

func TestFailedAndUnfinishedTestsAreNamedWithTheStolenTime(t *testing.T) {
	const events = `{"Action":"start","Package":"p"}
{"Action":"run","Package":"p","Test":"Good"} {"Action":"output","Package":"p","Test":"Good","Output":"noise\n"} {"Action":"pass","Package":"p","Test":"Good"}
{"Action":"run","Package":"p","Test":"Bad"} {"Action":"output","Package":"p","Test":"Bad","Output":"stale\n"} {"Action":"fail","Package":"p","Test":"Bad"}
{"Action":"run","Package":"p","Test":"Hung"} {"Action":"output","Package":"p","Test":"Hung","Output":"timeout\n"}
{"Action":"output","Package":"p","Output":"FAIL\n"} {"Action":"fail","Package":"p"}`
	var out, failures strings.Builder
	var clock steal.Ticks
	err := report(strings.NewReader(events), &out, &failures, func() steal.Ticks {
		clock = steal.Ticks{Stolen: clock.Stolen + 3, Wanted: clock.Wanted + 10}
		return clock
	}, false)
	const stole = " (the host stole 30% of the CPU)\n"
	if err != nil || out.String() != "stale\ntimeout\nFAIL\n" || failures.String() != "p Bad"+stole+"p Hung"+stole+"p"+stole {
		t.Errorf("error %v, output %q, failures %q", err, out.String(), failures.String())
	}
}

func TestOnlyAListedSkipPassesInCI(t *testing.T) {
	const events = `{"Action":"start","Package":"p"}
{"Action":"run","Package":"p","Test":"Long"} {"Action":"output","Package":"p","Test":"Long","Output":"runs with -long\n"} {"Action":"skip","Package":"p","Test":"Long"}
{"Action":"run","Package":"p","Test":"Disk"} {"Action":"output","Package":"p","Test":"Disk","Output":"no loop device\n"} {"Action":"skip","Package":"p","Test":"Disk"}
{"Action":"pass","Package":"p"} {"Action":"start","Package":"untested"} {"Action":"skip","Package":"untested"}`
	for strict, want := range map[bool]string{false: "", true: "p Disk"} {
		var failures strings.Builder
		err := report(strings.NewReader(events), io.Discard, &failures, steal.Read, strict)
		if got, _, _ := strings.Cut(failures.String(), " ("); err != nil || got != want {
			t.Errorf("error %v, failures %q; want %q", err, failures.String(), want)
		}
	}
}
