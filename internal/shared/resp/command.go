// Package resp reads and writes the Redis wire protocol, RESP2 and RESP3.
//
// A server calls ParseCommand on the bytes it has received and builds replies
// with the Append functions. A client builds commands with the same functions
// and reads replies with a Reader.
package resp

import (
	"bytes"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// Limits on one command. They are checked from its headers, so a connection
// never has to buffer more than MaxCommandBytes.
const (
	MaxArgs         = 5*keyspace.MaxKeysPerGet + 8 // an op of WP.ATOMIC has up to five
	MaxBulkBytes    = keyspace.MaxValueBytes
	MaxCommandBytes = 32 << 20
	MaxInlineBytes  = 64 << 10

	maxLengthDigits = 18 // fits an int64
)

// ProtocolError reports bytes that are not RESP or that break a limit. The
// stream cannot be resumed after one: send the error and close the connection.
type ProtocolError string

func (e ProtocolError) Error() string { return "Protocol error: " + string(e) }

func protocolErrorf(format string, args ...any) error {
	return ProtocolError(fmt.Sprintf(format, args...))
}

// ParseCommand parses the command at the start of buf, and returns its words
// in args[:0] and its length n in bytes. The words alias buf.
//
// If n is 0 and err is nil the command is incomplete: call again, from the
// same start, once more bytes have arrived. If n > 0 and there are no words,
// the command was blank and gets no reply. Any error is a ProtocolError.
func ParseCommand(buf []byte, args [][]byte) (_ [][]byte, n int, err error) {
	args = args[:0]
	if len(buf) == 0 {
		return args, 0, nil
	}
	if buf[0] != '*' {
		return parseInline(buf, args)
	}
	count, at, err := parseLength(buf, 1, "multibulk")
	if at == 0 {
		return args, 0, err
	}
	if count > MaxArgs {
		return args, 0, protocolErrorf("a command of %d arguments is over the limit of %d", count, MaxArgs)
	}
	for range count {
		if at == len(buf) {
			return args[:0], 0, nil
		}
		if buf[at] != '$' {
			return args[:0], 0, protocolErrorf("expected '$', got %q", buf[at:at+1])
		}
		size, start, err := parseLength(buf, at+1, "bulk")
		if start == 0 {
			return args[:0], 0, err
		}
		if size > MaxBulkBytes {
			return args[:0], 0, protocolErrorf("a key or value of %d bytes is too large: the limits are %d bytes for a key and %d for a value",
				size, keyspace.MaxKeyBytes, keyspace.MaxValueBytes)
		}
		end := start + int(size)
		at = end + 2
		switch {
		case at > MaxCommandBytes:
			return args[:0], 0, protocolErrorf("the command is over the limit of %d bytes", MaxCommandBytes)
		case at > len(buf):
			return args[:0], 0, nil
		case buf[end] != '\r' || buf[end+1] != '\n':
			return args[:0], 0, protocolErrorf("an argument is longer than its stated %d bytes", size)
		}
		args = append(args, buf[start:end:end])
	}
	return args, at, nil
}

// Lacks returns how many more bytes, at the least, a command needs that ParseCommand found incomplete.
func Lacks(buf []byte) int {
	if !bytes.HasPrefix(buf, []byte{'*'}) {
		return 1
	}
	_, at, _ := parseLength(buf, 1, "multibulk")
	for at != 0 && at < len(buf) {
		size, start, _ := parseLength(buf, at+1, "bulk")
		if start == 0 {
			break
		}
		at = start + int(size) + 2
	}
	return max(at-len(buf), 1)
}

// parseLength reads digits and CRLF from buf[at:], and returns the number and
// the offset after it. That offset is 0 if the line is incomplete or invalid.
func parseLength(buf []byte, at int, what string) (length int64, next int, err error) {
	i := at
	for ; i < len(buf) && buf[i]-'0' <= 9 && i-at < maxLengthDigits; i++ {
		length = length*10 + int64(buf[i]-'0')
	}
	if i == len(buf) {
		return 0, 0, nil
	}
	if i > at && buf[i] == '\r' {
		if i+1 == len(buf) {
			return 0, 0, nil
		}
		if buf[i+1] == '\n' {
			return length, i + 2, nil
		}
	}
	return 0, 0, ProtocolError("invalid " + what + " length")
}

// ParseInt reads a decimal integer as Redis does: no plus sign, spaces or
// leading zeros.
func ParseInt(b []byte) (n int64, ok bool) {
	digits, negative := bytes.CutPrefix(b, []byte{'-'})
	if len(digits) == 0 || len(digits) > 19 || digits[0] == '0' && len(b) > 1 {
		return 0, false
	}
	var u uint64
	for _, c := range digits {
		if c-'0' > 9 {
			return 0, false
		}
		u = u*10 + uint64(c-'0')
	}
	if negative {
		return -int64(u), u <= 1<<63
	}
	return int64(u), u < 1<<63
}
