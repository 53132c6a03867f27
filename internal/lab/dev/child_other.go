//go:build !linux

package dev

import "syscall"

// childAttributes keeps a terminal's Ctrl-C from the node, so that it reaches
// the supervisor alone.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
