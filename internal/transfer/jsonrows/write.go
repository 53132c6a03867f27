package jsonrows

import (
	"bufio"
	"encoding/json"
	"io"
	"time"
	"unicode/utf8"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/transfer"
)

// Writer writes an export.
type Writer struct {
	buffer  *bufio.Writer
	encoder *json.Encoder
	rows    int
}

// NewWriter returns a Writer whose output is whole only after Finish.
func NewWriter(output io.Writer) *Writer {
	buffer := bufio.NewWriterSize(output, 256<<10)
	return &Writer{buffer: buffer, encoder: json.NewEncoder(buffer)}
}

// Begin writes the first line. No row may have been read before that time.
func (w *Writer) Begin(at time.Time) error {
	return w.encoder.Encode(&line{BeganMs: new(at.UnixMilli())})
}

// exportedLine is a line whose value is a string, which the encoder need not check again.
type exportedLine struct {
	Key         *string `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Type        string  `json:"type,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
	ExpiresMs   *int64  `json:"expires_unix_ms,omitempty"`
	Disputed    bool    `json:"disputed,omitempty"`
	Kind        string  `json:"kind,omitempty"`
	CRC32       uint32  `json:"crc32"`
}

// Write adds a row's key, value, deadline and kind, with their checksum.
func (w *Writer) Write(row *transfer.Row) error {
	m := marksOf(row)
	l := exportedLine{Type: m.Type, Disputed: m.Disputed, Kind: m.Kind, CRC32: checksum(row, m)}
	if utf8.ValidString(row.Key) {
		l.Key = &row.Key
	} else {
		l.KeyBase64 = []byte(row.Key)
	}
	if len(row.Value) <= keyspace.MaxValueBytes && utf8.Valid(row.Value) { // escapes could make a larger one too long to read
		l.Value = new(string(row.Value))
	} else {
		l.ValueBase64 = row.Value
	}
	if !row.Expires.IsZero() {
		l.ExpiresMs = new(row.Expires.UnixMilli())
	}
	w.rows++
	return w.encoder.Encode(&l)
}

// Finish writes the last line.
func (w *Writer) Finish() error {
	if err := w.encoder.Encode(&line{Exported: &w.rows}); err != nil {
		return err
	}
	return w.buffer.Flush()
}
