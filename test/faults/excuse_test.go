package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// excuses counts how much of one check the machine's stalls took away.
type excuses struct {
	measured int
	inStall  int // these could not have failed the check
	used     int // these would have, but for the stall
}

func (e *excuses) add(inStall, used bool) {
	e.measured++
	if inStall {
		e.inStall++
	}
	if used {
		e.used++
	}
}

// err says that the check proves too little to pass. If no excuse was used, every
// measurement met its limit, however much the machine stalled.
func (e excuses) err() error {
	if e.used == 0 || 100*e.inStall <= maxExcusedPercent*e.measured {
		return nil
	}
	return fmt.Errorf("%d of %d met a stall of the machine, which is over %d%%, and %d of those missed their limit; run the test on a quieter machine",
		e.inStall, e.measured, maxExcusedPercent, e.used)
}

// conclusive fails the test if too much of a check was excused.
func (r *rig) conclusive(what string, e excuses) {
	r.t.Helper()
	if err := e.err(); err != nil {
		r.t.Errorf("INCONCLUSIVE: %s: %v", what, err)
	}
}

// overran reports whether s is longer than limit even without the machine's stalls.
// If only they make it so, the test is inconclusive.
func (r *rig) overran(what string, s span, limit time.Duration) bool {
	r.t.Helper()
	late := r.running(s) > limit
	var e excuses
	e.add(r.stalled(s) > 0, s.length() > limit && !late)
	r.conclusive(what, e)
	return late
}

func TestOverOnePercentExcusedIsNoPass(t *testing.T) {
	for e, passes := range map[excuses]bool{
		{measured: 1000, inStall: 10, used: 10}:  true,
		{measured: 1000, inStall: 11, used: 1}:   false,
		{measured: 1000, inStall: 1000, used: 1}: false,
		{measured: 1000, inStall: 1000}:          true,
		{measured: 1, inStall: 1, used: 1}:       false,
	} {
		if err := e.err(); (err == nil) != passes {
			t.Errorf("%+v: want a pass = %v, got %v", e, passes, err)
		}
	}
}

// complaints notes the errors that a check reports.
type complaints struct {
	testing.TB
	errors []string
}

func (c *complaints) Errorf(format string, args ...any) {
	c.errors = append(c.errors, fmt.Sprintf(format, args...))
}

func TestChecksDoNotPassInAStall(t *testing.T) {
	slow := span{0, 2 * visibleLimit}
	for name, check := range map[string]func(*rig){
		"served":  func(r *rig) { r.served(func(attempt) bool { return true }) },
		"visible": func(r *rig) { r.visible(func(sighting) bool { return true }) },
		"overran": func(r *rig) { r.overran("converging", slow, convergeLimit) },
	} {
		got := &complaints{TB: t}
		r := &rig{t: got, canary: &canary{stalls: []span{slow}}}
		r.attempts, r.sightings = []attempt{{span: slow, outcome: "TRYAGAIN"}}, []sighting{{span: slow}}
		if check(r); len(got.errors) != 1 {
			t.Errorf("%s reported %q, want one inconclusive check", name, got.errors)
		}
	}
}

func TestAStallExcusesOnlyItsOwnLength(t *testing.T) {
	const stall = 30 * time.Millisecond
	for took, want := range map[time.Duration]int{readLimit + stall: 0, readLimit + 2*stall: 1} {
		if got := complaintsOfOneRead(t, took, stall); len(got) != want {
			t.Errorf("a read of %v got %q", took, got)
		}
	}
}

// complaintsOfOneRead judges a read that begins with a stall, among many quick ones.
func complaintsOfOneRead(t *testing.T, took, stall time.Duration) []string {
	got := &complaints{TB: t}
	r := &rig{t: got, canary: &canary{stalls: []span{{0, stall}}}}
	r.attempts = append(slices.Repeat([]attempt{{span: span{time.Hour, time.Hour}, command: "GET"}}, 1000), attempt{span: span{0, took}, command: "GET"})
	r.served(func(attempt) bool { return true })
	return got.errors
}
