package testutil

import "testing"

// ExpectFailure ends the test of a bug that is still open. It skips the test if the bug showed, and fails it if not.
func ExpectFailure(t testing.TB, failed bool, bug string) {
	t.Helper()
	if failed {
		t.Skip("expected to fail: " + bug)
	}
	t.Error("this passes now, so make it an ordinary test")
}
