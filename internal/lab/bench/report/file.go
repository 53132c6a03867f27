package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// Save writes r to a file, compressed if its name ends in .gz.
func (r *Record) Save(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if filepath.Ext(path) == ".gz" {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		if _, err := w.Write(text); err != nil {
			return err
		}
		if err := w.Close(); err != nil {
			return err
		}
		text = packed.Bytes()
	}
	return os.WriteFile(path, text, 0o644)
}

// Load reads a file that Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	in, r := io.Reader(file), new(Record)
	if filepath.Ext(path) == ".gz" {
		in, err = gzip.NewReader(file)
	}
	if err == nil {
		err = json.NewDecoder(in).Decode(r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a benchmark record: %w", path, err)
	}
	return r, nil
}
