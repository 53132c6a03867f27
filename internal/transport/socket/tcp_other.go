//go:build !linux

package socket

import (
	"net"
	"time"
)

// inputQueue is FIONREAD, which asks how many bytes a socket has to be read.
const inputQueue = 0x4004667f

// Unacknowledged is false where the system does not say what TCP still holds.
func (c *Conn) Unacknowledged() bool { return false }

// Acknowledged is false there too.
func (c *Conn) Acknowledged(time.Duration) bool { return false }

// Progress is zero there too.
func (c *Conn) Progress() Progress { return Progress{} }

// StampArrivals does nothing there.
func StampArrivals(*net.TCPListener) {}

// Go sets each connection's keep-alive there.
const inheritsKeepAlive = false

func bequeathKeepAlive(int) error { return nil }

// InputAge is zero there too.
func (c *Conn) InputAge() time.Duration { return 0 }

// hungUp cannot tell here.
func (c *Conn) hungUp() bool { return false }

// QuickAck does nothing here.
func (*Conn) QuickAck() {}

// Renew does nothing here either.
func (*Conn) Renew() bool { return false }
