// Package jsonrows reads the rows of a bulk fill from JSON lines.
package jsonrows

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/keyspace"
)

// maxLineBytes has room for the largest value, with each byte escaped.
const maxLineBytes = 7 * keyspace.MaxValueBytes

// line is a row as it is written. A value that is not a string is stored as its JSON.
type line struct {
	Key   *string         `json:"key"`
	Value json.RawMessage `json:"value"`
	Rev   int64           `json:"rev"`
	Group string          `json:"group"`
}

// Read yields the row of each line that is not blank, and ends at the first error.
func Read(input io.Reader) iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		lines := bufio.NewScanner(input)
		lines.Buffer(make([]byte, 64<<10), maxLineBytes)
		number, parser := 1, newParser()
		for ; lines.Scan(); number++ {
			text := bytes.TrimSpace(lines.Bytes())
			if len(text) == 0 {
				continue
			}
			row, err := parser.parse(text)
			if err != nil {
				yield(row, fmt.Errorf("line %d: %w", number, err))
				return
			}
			if !yield(row, nil) {
				return
			}
		}
		if lines.Err() != nil {
			yield(client.Row{}, fmt.Errorf("line %d: %w", number, lines.Err()))
		}
	}
}

// parser shows one decoder a line at a time, since making one costs more than a row does.
type parser struct {
	text    bytes.Reader
	decoder *json.Decoder
}

func newParser() *parser {
	p := new(parser)
	p.decoder = json.NewDecoder(&p.text)
	// A misspelt "group" or "rev" would cache a row that nothing invalidates.
	p.decoder.DisallowUnknownFields()
	return p
}

func (p *parser) parse(text []byte) (client.Row, error) {
	var l line
	p.text.Reset(text)
	end := p.decoder.InputOffset() + int64(len(text))
	err := p.decoder.Decode(&l)
	switch {
	case err != nil:
		return client.Row{}, err
	case p.decoder.InputOffset() != end:
		return client.Row{}, errors.New("more follows the row")
	case l.Key == nil || l.Value == nil || string(l.Value) == "null":
		return client.Row{}, errors.New(`a row needs a "key" and a "value"`)
	}
	row := client.Row{Key: *l.Key, Value: l.Value, Revision: l.Rev, Group: l.Group}
	switch {
	case l.Value[0] != '"':
	case bytes.IndexByte(l.Value, '\\') < 0:
		row.Value = l.Value[1 : len(l.Value)-1]
	default:
		var value string
		err = json.Unmarshal(l.Value, &value)
		row.Value = []byte(value)
	}
	return row, err
}
