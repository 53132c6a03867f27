// Package glob matches Redis's patterns, as in KEYS and SCAN.
package glob

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
)

// maxPatternBytes bounds the work of each match.
const maxPatternBytes = 1024

// Work estimates the most nanoseconds that it takes to compile a pattern, and match so many bytes.
func Work(glob []byte, textBytes int) int {
	return 20_000 + 1000*len(glob) + 20*textBytes*(1+bytes.Count(glob, []byte("*")))
}

// Compile turns a Redis pattern into a regular expression, which takes
// linear time whatever the pattern. Globs match bytes and expressions match
// runes, so each byte stands as the rune of its value.
func Compile(glob []byte) (func(key []byte) bool, error) {
	if len(glob) > maxPatternBytes {
		return nil, fmt.Errorf("ERR the pattern is over the limit of %d bytes", maxPatternBytes)
	}
	if string(glob) == "*" {
		return func([]byte) bool { return true }, nil
	}
	var expr strings.Builder
	for len(glob) > 0 {
		b := glob[0]
		glob = glob[1:]
		switch {
		case b == '*':
			expr.WriteString(".*")
		case b == '?':
			expr.WriteByte('.')
		case b == '[':
			glob = writeClass(&expr, glob)
		case b == '\\' && len(glob) > 0:
			b, glob = glob[0], glob[1:]
			fallthrough
		default:
			fmt.Fprintf(&expr, `\x%02x`, b)
		}
	}
	re, err := regexp.Compile(`(?s)^` + expr.String() + `$`)
	if err != nil {
		return nil, fmt.Errorf("ERR the pattern is too complex: %w", err)
	}
	var runes []byte
	return func(key []byte) bool {
		runes = runes[:0]
		for _, b := range key {
			runes = append(runes, string(rune(b))...)
		}
		return re.Match(runes)
	}, nil
}

// writeClass translates what follows a '[', and returns what follows its ']'.
func writeClass(expr *strings.Builder, glob []byte) []byte {
	expr.WriteByte('[')
	if len(glob) > 0 && glob[0] == '^' {
		expr.WriteByte('^')
		glob = glob[1:]
	}
	expr.WriteString(`\x{100}`) // matches no byte, and keeps an empty class legal
	for len(glob) > 0 && glob[0] != ']' {
		low, high, width := glob[0], glob[0], 1
		if low == '\\' && len(glob) > 1 {
			low, high, width = glob[1], glob[1], 2
		} else if len(glob) > 2 && glob[1] == '-' {
			low, high, width = min(low, glob[2]), max(low, glob[2]), 3
		}
		fmt.Fprintf(expr, `\x%02x-\x%02x`, low, high)
		glob = glob[width:]
	}
	expr.WriteByte(']')
	return glob[min(1, len(glob)):]
}
