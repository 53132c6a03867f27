package resp

import (
	"bytes"
	"encoding/hex"
	"strings"
)

const errQuotes = ProtocolError("unbalanced quotes in request")

// parseInline parses one line of words, as typed into netcat. Only a quoted
// word allocates.
func parseInline(buf []byte, args [][]byte) ([][]byte, int, error) {
	line, _, complete := bytes.Cut(buf[:min(len(buf), MaxInlineBytes)], []byte{'\n'})
	if !complete {
		if len(buf) >= MaxInlineBytes {
			return args, 0, protocolErrorf("an inline command is over the limit of %d bytes", MaxInlineBytes)
		}
		return args, 0, nil
	}
	n := len(line) + 1
	// Otherwise a web page could have a browser post commands in a request body.
	if bytes.HasSuffix(line, []byte(" HTTP/1.1\r")) && bytes.Contains(line, []byte(" /")) {
		return args, 0, ProtocolError("this port speaks RESP, not HTTP")
	}
	for {
		line = bytes.TrimLeft(line, blanks)
		if len(line) == 0 {
			return args, n, nil
		}
		if len(args) == MaxArgs {
			return args[:0], 0, protocolErrorf("the command is over the limit of %d arguments", MaxArgs)
		}
		word, rest, err := cutWord(line)
		if err != nil {
			return args[:0], 0, err
		}
		args, line = append(args, word), rest
	}
}

const blanks = " \t\r"

func cutWord(line []byte) (word, rest []byte, err error) {
	quote := line[0]
	if quote != '"' && quote != '\'' {
		end := bytes.IndexAny(line, blanks)
		if end < 0 {
			end = len(line)
		}
		return line[:end:end], line[end:], nil
	}
	word = []byte{}
	for rest = line[1:]; len(rest) > 0; {
		c, width := rest[0], 1
		switch {
		case c == quote:
			if len(rest) > 1 && strings.IndexByte(blanks, rest[1]) < 0 {
				return nil, nil, errQuotes
			}
			return word, rest[1:], nil
		case c == '\\' && len(rest) > 1 && (quote == '"' || rest[1] == quote):
			c, width = unescape(rest)
		}
		word, rest = append(word, c), rest[width:]
	}
	return nil, nil, errQuotes
}

// unescape decodes the backslash sequence, of at least two bytes, that starts b.
func unescape(b []byte) (c byte, width int) {
	if b[1] == 'x' && len(b) >= 4 {
		var out [1]byte
		if _, err := hex.Decode(out[:], b[2:4]); err == nil {
			return out[0], 4
		}
	}
	if i := strings.IndexByte("nrtba", b[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return b[1], 2
}
