//go:build !linux

package dev

import "syscall"

// ChildAttributes keeps a terminal's Ctrl-C from the node, so that it reaches
// the supervisor alone.
func ChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
