// Package experiment holds the switches that choose between designs under
// comparison. Each is an environment variable; times are in microseconds.
package experiment

import (
	"os"
	"strconv"
)

// The switches. A margin below zero follows the heartbeat.
var (
	Recent      = number("WP_RECENT", 1) == 1
	BothPeers   = number("WP_BOTH", 0) == 1
	Yield       = number("WP_YIELD", 1) == 1
	Heartbeat   = number("WP_BEAT", 4000)
	Stream      = number("WP_STREAM", 12000)
	CloseMargin = number("WP_CLOSE", -1)
	MaxTrail    = number("WP_TRAIL", 10000)
	FloorMargin = number("WP_FLOOR", -1)
	// CutMargin is how far the cut waits for a group's third seat.
	CutMargin = number("WP_CUT", 0)
	// ManyClients gives direct routing a client for each node, as nearest has.
	ManyClients = number("WP_MANY", 0) == 1
	// Copies is 1 for copies that last one watermark, and 2 for those that
	// later replies renew.
	Copies      = number("WP_COPY", 0)
	CopyAge     = number("WP_COPY_AGE", 16000)
	OneCrossing = number("WP_CROSS", 3) == 1
)

func number(name string, otherwise int64) int64 {
	text := os.Getenv(name)
	if text == "" {
		return otherwise
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		panic(err)
	}
	return n
}
