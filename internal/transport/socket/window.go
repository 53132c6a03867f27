package socket

// SureWindow returns how many bytes the connection carries in a round trip from its
// start, or zero if that is unknown. For TCP that is its initial window, which depends
// on the size of the path's packets. A connection that wraps a socket may offer a Window
// of its own.
func (c *Conn) SureWindow() int {
	if w, ok := c.raw.(interface{ Window() int }); ok {
		return w.Window()
	}
	return c.Progress().FirstWindow
}
