// Package testutil has the small helpers that tests of many packages share.
package testutil

import (
	"crypto/sha256"
	"math/rand/v2"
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

// Noise returns size bytes that begin with name, and depend only on that. A node cannot
// compress them, so they take that much room. The rest has no spaces, quotes or line ends.
func Noise(name string, size int) string {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(b) // never fails
	for i, c := range b {
		if c <= '\'' {
			b[i] = c + 0xc0
		}
	}
	copy(b, name)
	return string(b)
}
