package wal

import (
	"errors"
	"io/fs"
	"os"

	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

// Check returns the errors that Open would meet before it replays anything: files that it may
// not read or write, or of a later format. The journal may be open, and is left as it is.
func Check(dir string) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, err := newSurvey(dir); err != nil {
		return err
	}
	return durable.TryWriting(dir)
}
