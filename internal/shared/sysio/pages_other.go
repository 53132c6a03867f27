//go:build unix && !(linux && (amd64 || arm64))

package sysio

// PreferHugePages does nothing here.
func PreferHugePages([]byte) {}

// Populate leaves the work to the first touch.
func Populate([]byte) {}

// PopulateAt does nothing.
func PopulateAt(uintptr, int) {}

// CollapseAt does nothing.
func CollapseAt(uintptr, int) bool { return false }
