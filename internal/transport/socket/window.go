package socket

// SureWindow returns how many bytes the connection carries in a round trip from its
// start. That is zero for TCP, which has to find out. A connection that wraps a socket
// may offer a Window of its own.
func (c *Conn) SureWindow() int {
	if w, ok := c.raw.(interface{ Window() int }); ok {
		return w.Window()
	}
	return 0
}
