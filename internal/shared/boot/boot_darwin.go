package boot

import "golang.org/x/sys/unix"

const clockID = unix.CLOCK_MONOTONIC

func kernelID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
