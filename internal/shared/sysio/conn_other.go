//go:build !unix

package sysio

import "net"

// Wrap returns plain. Only the client is built for these systems.
func Wrap(plain net.Conn) net.Conn { return plain }

// HasInput cannot tell here.
func HasInput(net.Conn) bool { return false }
