package server

import (
	"bytes"
	"errors"
)

// go-redis sends a whole pipeline again if its first reply is TRYAGAIN or READONLY. So no command behind
// such a reply may run. Nothing marks a pipeline's end, so the connection refuses all that follows. It does
// that with READONLY, on which go-redis takes a new connection.

var errResent = errors.New("READONLY the first command of a pipeline on this connection was refused, so use a new connection; nothing was written")

// firstReply is what a connection of go-redis knows of the first reply to its input.
type firstReply uint8

const (
	harmless firstReply = iota
	unanswered
	invitesResend
)

// expectFirstReply precedes each input.
func (c *plainSession) expectFirstReply() {
	if c.library == heedsReadOnly && c.first != invitesResend {
		c.first = unanswered
	}
}

// resends reports whether the client will send again what is behind the replies so far.
func (c *pipeline) resends() bool {
	if c.first == unanswered && len(c.out) > 0 {
		if c.first = harmless; bytes.HasPrefix(c.out, []byte("-TRYAGAIN ")) || bytes.HasPrefix(c.out, []byte("-READONLY ")) {
			c.first = invitesResend
		}
	}
	return c.first == invitesResend
}

// spareLoneCommand follows an input of one whole command. If nothing is behind that, it was no pipeline.
func (c *pipeline) spareLoneCommand() {
	if c.first == unanswered && c.resends() && c.sock.Exhausted() {
		c.first = harmless
	}
}
