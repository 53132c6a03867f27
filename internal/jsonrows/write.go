package jsonrows

import (
	"bufio"
	"encoding/json"
	"io"
	"unicode/utf8"

	"github.com/waypoint-cache/waypoint/client"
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

// Write adds a row's key, value and deadline, with their checksum.
func (w *Writer) Write(row *client.Row) error {
	l := line{CRC32: new(checksum(row))}
	if utf8.ValidString(row.Key) {
		l.Key = &row.Key
	} else {
		l.KeyBase64 = []byte(row.Key)
	}
	if utf8.Valid(row.Value) {
		l.Value, _ = json.Marshal(string(row.Value)) // any string can be encoded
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
