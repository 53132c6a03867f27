package wphttp

import "testing"

// TakeForEcho has the writers of a package stand in for Echo's.
func TakeForEcho(t *testing.T, path string) {
	before := echoPackages
	echoPackages = path
	t.Cleanup(func() { echoPackages = before })
}
