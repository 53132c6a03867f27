package resp

import (
	"strconv"
	"strings"
)

// Version is the protocol version of a connection. Its methods write the
// replies that differ between versions. The zero Version acts as V2.
type Version uint8

// The versions that HELLO can choose.
const (
	V2 Version = 2
	V3 Version = 3
)

// Text is what a string reply or argument can be made from.
type Text interface{ ~string | ~[]byte }

// AppendOK appends the status OK.
func AppendOK(dst []byte) []byte { return append(dst, "+OK\r\n"...) }

// AppendSimple appends a status such as PONG.
func AppendSimple(dst []byte, s string) []byte { return appendLine(dst, Simple, s) }

// AppendError appends an error. The message starts with its prefix, as in
// "ERR unknown command". It may quote a user's bytes: line breaks become spaces.
func AppendError(dst []byte, message string) []byte { return appendLine(dst, Error, message) }

// AppendInt appends an integer.
func AppendInt(dst []byte, n int64) []byte { return appendHeader(dst, Int, n) }

// AppendBulk appends a binary-safe string.
func AppendBulk[T Text](dst []byte, s T) []byte {
	return append(append(appendHeader(dst, Bulk, int64(len(s))), s...), '\r', '\n')
}

// AppendBulkHeader appends the header of a string; n bytes and CRLF must follow.
func AppendBulkHeader(dst []byte, n int) []byte { return appendHeader(dst, Bulk, int64(n)) }

// AppendBulkInt appends a number as a bulk string.
func AppendBulkInt(dst []byte, n int64) []byte {
	var buf [20]byte
	return AppendBulk(dst, strconv.AppendInt(buf[:0], n, 10))
}

// AppendArray appends the header of an array; n elements must follow.
func AppendArray(dst []byte, n int) []byte { return appendHeader(dst, Array, int64(n)) }

// AppendCommand appends an array of bulk strings.
func AppendCommand[T Text](dst []byte, words ...T) []byte {
	dst = AppendArray(dst, len(words))
	for _, word := range words {
		dst = AppendBulk(dst, word)
	}
	return dst
}

// AppendNull appends a missing value.
func (v Version) AppendNull(dst []byte) []byte {
	if v == V3 {
		return append(dst, "_\r\n"...)
	}
	return append(dst, "$-1\r\n"...)
}

// AppendMap appends the header of a map; n keys, each with its value, must follow.
func (v Version) AppendMap(dst []byte, n int) []byte {
	if v == V3 {
		return appendHeader(dst, Map, int64(n))
	}
	return AppendArray(dst, 2*n)
}

// AppendSet appends the header of a set; n elements must follow.
func (v Version) AppendSet(dst []byte, n int) []byte {
	if v == V3 {
		return appendHeader(dst, Set, int64(n))
	}
	return AppendArray(dst, n)
}

// AppendVerbatim appends text meant for people, such as the reply to INFO.
func (v Version) AppendVerbatim(dst []byte, text string) []byte {
	if v != V3 {
		return AppendBulk(dst, text)
	}
	dst = appendHeader(dst, Verbatim, int64(len(verbatimText)+len(text)))
	return append(append(append(dst, verbatimText...), text...), '\r', '\n')
}

const verbatimText = "txt:"

func appendHeader(dst []byte, kind Kind, n int64) []byte {
	switch {
	case uint64(n) < 10:
		return append(dst, byte(kind), '0'+byte(n), '\r', '\n')
	case uint64(n) < 100:
		return append(dst, byte(kind), '0'+byte(n/10), '0'+byte(n%10), '\r', '\n')
	case uint64(n) < 1000:
		return append(dst, byte(kind), '0'+byte(n/100), '0'+byte(n/10%10), '0'+byte(n%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(dst, byte(kind)), n, 10), '\r', '\n')
}

func appendLine(dst []byte, kind Kind, s string) []byte {
	dst = append(dst, byte(kind))
	if strings.IndexByte(s, '\r') < 0 && strings.IndexByte(s, '\n') < 0 {
		return append(append(dst, s...), '\r', '\n')
	}
	for _, c := range []byte(s) {
		if c == '\r' || c == '\n' {
			c = ' '
		}
		dst = append(dst, c)
	}
	return append(dst, '\r', '\n')
}

// AppendPush appends the header of n values that no command has asked for. RESP2 has only an array for that.
func (v Version) AppendPush(dst []byte, n int) []byte {
	if v == V2 {
		return AppendArray(dst, n)
	}
	return appendHeader(dst, Push, int64(n))
}
