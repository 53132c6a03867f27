package token

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Bypass records that a session was given rows from the database which the cache did not
// take. What the cache holds for their keys may be older, so the session must not be
// given that in their place.
type Bypass struct {
	// Keys has a bit for each such key; see bitOf. Keys that collide cost a needless
	// load, never a wrong answer.
	Keys uint64
	// At is a time by which the rows had been read. A client that cannot reach the cache
	// may not know the time, so it is zero until a server has seen the token.
	At stamp.Time
}

// A client adds a bypass to a token by joining a text of its own: bypassPrefix, and
// Keys in 16 hex digits. That is shorter than any token, and needs no checksum
// library. A server then takes it into the token, after the header: the complement of Keys,
// and now-at plus one or else zero, as varints. The format byte of such a token has
// bypassFormat, so both kinds of text begin with the letter d, and no other does.
const (
	bypassPrefix = "db-"
	bypassChars  = len(bypassPrefix) + 16
	bypassFormat = 0x74
	bypassBytes  = 2 * binary.MaxVarintLen64
)

// everyKey covers any Bypass, and takes two bytes.
var everyKey = Bypass{Keys: math.MaxUint64}

func bitOf(key []byte) uint64 { return 1 << (sha256.Sum256(key)[0] % 64) }

// BypassOf returns the text that a session merges once it has bypassed the cache for key.
func BypassOf(key []byte) string { return string(Bypass{Keys: bitOf(key)}.appendText(nil)) }

// HasBypass reports whether any of the tokens that a text joins has a bypass.
func HasBypass(text string) bool { return strings.HasPrefix(text, "d") || strings.Contains(text, ".d") }

// UndatedBypass returns a text with just the bypasses in another that have no time yet, or "" if it has none.
func UndatedBypass(text string) string {
	var undated Bypass
	for part := range strings.SplitSeq(text, ".") {
		if !HasBypass(part) {
			continue
		}
		if t, err := Parse([]byte(part)); err == nil && t.Bypass.At == 0 {
			undated.merge(t.Bypass)
		}
	}
	if undated.Keys == 0 {
		return ""
	}
	return string(undated.appendText(nil))
}

// Covers reports whether the session may have bypassed the cache for key.
func (b Bypass) Covers(key []byte) bool { return b.Keys != 0 && b.Keys&bitOf(key) != 0 }

// DateBypass gives the token's bypass the present time, unless it has one.
func (t *Token) DateBypass(now stamp.Time) {
	if t.Bypass.Keys != 0 && t.Bypass.At == 0 {
		t.Bypass.At, t.Now = now, max(t.Now, now)
	}
}

func (b *Bypass) merge(o Bypass) {
	switch {
	case o.Keys == 0:
	case b.Keys == 0:
		*b = o
	case b.At == 0 || o.At == 0:
		*b = Bypass{Keys: b.Keys | o.Keys}
	default:
		*b = Bypass{Keys: b.Keys | o.Keys, At: max(b.At, o.At)}
	}
}

func (b Bypass) appendText(dst []byte) []byte {
	return fmt.Appendf(dst, "%s%016x", bypassPrefix, b.Keys)
}

func isBypassText(text []byte) bool {
	return len(text) == bypassChars && bytes.HasPrefix(text, []byte(bypassPrefix))
}

func (b *Bypass) parseText(text []byte) error {
	var keys [8]byte
	_, err := hex.Decode(keys[:], text[len(bypassPrefix):])
	b.Keys = binary.BigEndian.Uint64(keys[:])
	if err != nil || b.Keys == 0 {
		return ErrDamaged
	}
	return nil
}

func (t *Token) appendBypass(b []byte) []byte {
	var age stamp.Time
	if t.Bypass.At != 0 {
		age = t.Now - t.Bypass.At + 1
	}
	return binary.AppendUvarint(binary.AppendUvarint(b, ^t.Bypass.Keys), uint64(age))
}

// parseBypass reads what appendBypass wrote, and returns the rest.
func (t *Token) parseBypass(b []byte) (rest []byte, ok bool) {
	others, n := binary.Uvarint(b)
	if n <= 0 || others == math.MaxUint64 {
		return nil, false
	}
	age, m := binary.Uvarint(b[n:])
	if m <= 0 || age > uint64(t.Now) {
		return nil, false
	}
	t.Bypass.Keys = ^others
	if age != 0 {
		t.Bypass.At = t.Now - stamp.Time(age) + 1
	}
	return b[n+m:], true
}
