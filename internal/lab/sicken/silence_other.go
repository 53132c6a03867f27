//go:build !linux

package sicken

import "errors"

// Silence needs Linux.
func Silence(int, string) error { return errors.New("connections can be silenced only on Linux") }
