package client

import (
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// A fallback to the database has no time until a server has seen it, and a merge with a copy that has
// one cannot give it that: the same fallback may have happened again. A service that makes no cache
// call would so keep a browser's for ever. But a callee's reply may stand for it, if all came together.

// sameFallback is how far apart fallbacks may be, and share a time. Servers leave 30 s of room.
const sameFallback = 5 * time.Second

// fallbackTimes has when a session first and last gained a token with a fallback.
type fallbackTimes struct{ first, last time.Time }

func (f *fallbackTimes) note(text string) {
	if token.HasBypass(text) {
		if f.last = time.Now(); f.first.IsZero() {
			f.first = f.last
		}
	}
}

// leftTo returns a session's text without the fallback to which the reply to sent has given a time.
func (f *fallbackTimes) leftTo(reply, sent, text string) string {
	if f.last.Sub(f.first) > sameFallback || token.UndatedBypass(sent) == "" || strings.Count(text, ".") > strings.Count(text, ".db-") || strings.Contains(reply, ".") {
		return text
	}
	own, ownErr := token.Parse([]byte(text))
	dated, err := token.Parse([]byte(reply))
	if ownErr != nil || err != nil || own.Bypass.At != 0 || dated.Bypass.At == 0 || own.Bypass.Keys&^dated.Bypass.Keys != 0 {
		return text
	}
	if own.Bypass = (token.Bypass{}); own.Cluster == 0 {
		return ""
	}
	return own.String()
}
