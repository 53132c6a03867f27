package dev

import "syscall"

// ChildAttributes keeps a terminal's Ctrl-C from the node, so that it reaches
// the supervisor alone, and ends even a paused node when the supervisor dies.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
