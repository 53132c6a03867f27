// Package version names the running build.
package version

import "runtime/debug"

// String returns the module version that the go command stamped on the binary:
// a release tag, or a pseudo-version that ends in the commit.
func String() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "(unknown)"
}
