package report

import (
	"encoding/json"
	"fmt"
	"os"
)

// Save writes r to a file.
func (r *Record) Save(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// Load reads a file that Save wrote.
func Load(path string) (*Record, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	if err := json.Unmarshal(text, r); err != nil {
		return nil, fmt.Errorf("%s is not a benchmark record: %w", path, err)
	}
	return r, nil
}
