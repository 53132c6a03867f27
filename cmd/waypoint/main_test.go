package main

import "testing"

func TestTextThatIsNotUTF8IsRefused(t *testing.T) {
	const want = `caf\xe9:" is not valid UTF-8`
	wantFailure(t, want, "scope", "add", "caf\xe9:", "us-east", "--dir", t.TempDir())
	wantFailure(t, want, "user", "--keys", t.TempDir(), "set", "shop", "--read=caf\xe9:")
	t.Setenv("WAYPOINT_KEYS", "caf\xe9:")
	wantFailure(t, want, "user", "list")
}
