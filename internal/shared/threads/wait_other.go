//go:build !linux

package threads

func readWaits() (thread int, sum waits) { return 0, waits{} }
