package main

import (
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
	})
	const stole = " (the host stole 30% of the CPU)\n"
	if err != nil || out.String() != "stale\ntimeout\nFAIL\n" || failures.String() != "p Bad"+stole+"p Hung"+stole+"p"+stole {
		t.Errorf("error %v, output %q, failures %q", err, out.String(), failures.String())
	}
}
