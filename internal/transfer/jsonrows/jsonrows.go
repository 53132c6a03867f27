// Package jsonrows keeps the rows of a bulk fill or an export as JSON lines.
package jsonrows

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/textfile"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

const (
	// maxLineBytes has room for the largest string, with each byte escaped, and maxTypedLineBytes for the largest collection in base64.
	maxLineBytes      = 7 * keyspace.MaxValueBytes
	maxTypedLineBytes = keycmd.MaxCollectionBytes / 2 * 3
)

// splitLines lets a line be longer than maxLineBytes only if a type follows its key.
func splitLines(data []byte, atEOF bool) (advance int, line []byte, err error) {
	advance, line, err = bufio.ScanLines(data, atEOF)
	if advance == 0 && len(data) >= maxLineBytes && !bytes.Contains(data[:8*keyspace.MaxKeyBytes], []byte(`"type"`)) {
		err = bufio.ErrTooLong
	}
	return advance, line, err
}

// line is a row as it is written. A value that is not a string is stored as its JSON.
// A key or value that is not UTF-8 is written in base64 instead.
type line struct {
	Key         *text           `json:"key,omitempty"`
	KeyBase64   []byte          `json:"key_base64,omitempty"`
	Value       json.RawMessage `json:"value,omitempty"`
	ValueBase64 []byte          `json:"value_base64,omitempty"`
	Rev         int64           `json:"rev,omitempty"`
	Group       text            `json:"group,omitempty"`
	ExpiresMs   *int64          `json:"expires_unix_ms,omitempty"`
	marks
	// CRC32, if present, is the row's checksum.
	CRC32 *uint32 `json:"crc32,omitempty"`
	// BeganMs stands alone on the first line of an export, unless that is of an earlier release.
	BeganMs *int64 `json:"export_began_unix_ms,omitempty"`
	// Exported stands alone on the last line of an export, and counts its rows.
	Exported *int `json:"exported,omitempty"`
}

var errUnfinished = errors.New(`the input lacks the last line of an export, {"exported": ROWS}, so it has been cut short`)

// Read yields the row of each line that is not blank, and ends at the first error.
func Read(input io.Reader) iter.Seq2[transfer.Row, error] { return read(input, false, (*line).row) }

// ReadKeys is Read for lines that need no value. It yields only keys and groups.
func ReadKeys(input io.Reader) iter.Seq2[transfer.Row, error] { return read(input, false, (*line).key) }

// ReadExport is Read for what a Writer wrote. It ends with an error unless that is whole.
func ReadExport(input io.Reader) iter.Seq2[transfer.Row, error] {
	return read(input, true, (*line).row)
}

func read(input io.Reader, export bool, rowOf func(*line) (transfer.Row, error)) iter.Seq2[transfer.Row, error] {
	return func(yield func(transfer.Row, error) bool) {
		lines := bufio.NewScanner(textfile.Decode(input))
		lines.Buffer(make([]byte, 64<<10), maxTypedLineBytes)
		lines.Split(splitLines)
		number, parser := 1, newParser()
		rows, whole := 0, false
		for ; lines.Scan(); number++ {
			text := bytes.TrimSpace(lines.Bytes())
			if len(text) == 0 {
				continue
			}
			l, err := parser.parse(text)
			var row transfer.Row
			switch {
			case err != nil:
			case export && l.BeganMs != nil && rows == 0:
				whole = false
				continue
			case export && l.BeganMs != nil:
				err = errUnfinished
			case !export || l.Exported == nil:
				row, err = rowOf(&l)
			case *l.Exported != rows:
				err = fmt.Errorf("the export had %d rows, but %d are here", *l.Exported, rows)
			default:
				rows, whole = 0, true
				continue
			}
			if err != nil {
				yield(row, fmt.Errorf("line %d: %w", number, err))
				return
			}
			rows, whole = rows+1, false
			if !yield(row, nil) {
				return
			}
		}
		if lines.Err() != nil {
			yield(transfer.Row{}, fmt.Errorf("line %d: %w", number, lines.Err()))
		} else if export && !whole {
			yield(transfer.Row{}, errUnfinished)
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

func (p *parser) parse(text []byte) (l line, err error) {
	p.text.Reset(text)
	end := p.decoder.InputOffset() + int64(len(text))
	err = p.decoder.Decode(&l)
	if err == nil && p.decoder.InputOffset() != end {
		err = errors.New("more follows the row")
	}
	return l, err
}

func (l *line) key() (row transfer.Row, err error) {
	if (l.Key == nil) == (l.KeyBase64 == nil) {
		return row, errors.New(`a line needs a "key"`)
	}
	row = transfer.Row{Key: string(l.KeyBase64), Group: string(l.Group)}
	if l.Key != nil {
		row.Key = string(*l.Key)
	}
	return row, nil
}

func (l *line) row() (row transfer.Row, err error) {
	if row, err = l.key(); err != nil || (l.Value == nil) == (l.ValueBase64 == nil) || string(l.Value) == "null" {
		return row, errors.New(`a row needs a "key" and a "value"`)
	}
	if l.Rev < 0 {
		return row, fmt.Errorf("the revision is negative (%d)", l.Rev)
	}
	if err := l.takeKind(&row); err != nil {
		return row, err
	}
	row.Value, row.Revision = l.Value, l.Rev
	if l.ExpiresMs != nil {
		row.Expires = time.UnixMilli(max(*l.ExpiresMs, 0))
	}
	switch {
	case l.Value == nil:
		row.Value = l.ValueBase64
	case l.Value[0] == '"':
		row.Value, err = unquote(l.Value)
	}
	if err == nil && l.CRC32 != nil && *l.CRC32 != checksum(&row, l.marks) {
		err = errDamaged
	}
	// Release 2ca5181a exported a loaded row as decided once its TTL had been changed. Only a group's shows that.
	if l.Kind == "" && l.Type == keycmd.String.String() && keyspace.GenerationOf(row.Value) != nil {
		row.Kind = transfer.Disputed
	}
	return row, err
}
