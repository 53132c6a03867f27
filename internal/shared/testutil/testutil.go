// Package testutil has the small helpers that tests of many packages share.
package testutil

import (
	"testing"
	"time"
)

// patience is generous, since the machine may be busy with other tests.
const patience = time.Minute

// Must returns v, and panics on an error. It wraps a call of two results, which leaves
// no room for a testing.TB.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// NoError ends the test on an error.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually waits until a condition holds, and ends the test if it never does.
// It asks often at first, and less often as the wait grows.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); {
		waited := time.Since(began)
		if waited > patience {
			t.Fatalf("after %v it is still not so that %s", patience, what)
		}
		time.Sleep(min(time.Millisecond+waited/10, 100*time.Millisecond))
	}
}
