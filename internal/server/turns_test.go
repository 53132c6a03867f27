package server

import (
	"strings"
	"testing"
	"time"
)

func TestOnlyAConnectionThatStreamsWaitsItsTurn(t *testing.T) {
	const pings = 12_000 // too many for a first read, whose pooled buffer may have grown to nearly 64 KiB
	r := start(t)
	streaming, lone := r.dial(), r.dial()
	r.turns.mu.Lock()
	streaming.Send(strings.Repeat("PING\r\n", pings))
	streaming.Reply()
	for range 20 {
		lone.Expect("PING", "+PONG")
		time.Sleep(time.Millisecond)
	}
	r.each(func(c *conn) {
		if ran := c.commands.Load(); ran >= pings {
			t.Errorf("%d commands ran out of turn", ran)
		}
	})
	r.turns.mu.Unlock()
	for range pings - 1 {
		streaming.Reply()
	}
}
