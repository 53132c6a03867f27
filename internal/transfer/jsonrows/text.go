package jsonrows

import (
	"bytes"
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"unicode/utf8"
)

// text is a JSON string that is read exactly, or not at all.
type text string

func (t *text) UnmarshalJSON(quoted []byte) error {
	exact, err := unquote(quoted)
	*t = text(exact)
	return err
}

var errNotUnicode = errors.New(`a string is not valid Unicode; convert the input to UTF-8, or use "key_base64" and "value_base64"`)

// escape matches a pair of surrogates, the start of a lone one, or the start of any other escape.
var escape = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]|\\ud[89a-f]|\\.`)

// unquote refuses what json.Unmarshal would replace with U+FFFD. A string with no escape is kept byte for byte.
func unquote(quoted []byte) ([]byte, error) {
	if quoted[0] == '"' && bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1], nil
	}
	var s string
	if err := json.Unmarshal(quoted, &s); err != nil {
		return nil, err
	}
	lone := func(match []byte) bool { return len(match) == len(`\ud8`) }
	if unquoted := []byte(s); !bytes.Contains(unquoted, []byte(string(utf8.RuneError))) || utf8.Valid(quoted) && !slices.ContainsFunc(escape.FindAll(quoted, -1), lone) {
		return unquoted, nil
	}
	return nil, errNotUnicode
}
