//go:build !linux

package socket

// Unacknowledged is false where the system does not say what TCP still holds.
func (c *Conn) Unacknowledged() bool { return false }

// Acknowledged is false there too.
func (c *Conn) Acknowledged() bool { return false }

// Progress is zero there too.
func (c *Conn) Progress() Progress { return Progress{} }
