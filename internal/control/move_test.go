package control

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

func TestOnlyTheDirectoryItselfProvesThatAProcessEnded(t *testing.T) {
	root := t.TempDir()
	original, copied, renamed := filepath.Join(root, "original"), filepath.Join(root, "copy"), filepath.Join(root, "renamed")
	start := func(dir, process, want string) *cache {
		t.Helper()
		c := &cache{dir: dir}
		if got, err := c.succeed(process); err != nil || got != want {
			t.Fatalf("%s succeeded %q (%v), want %q", process, got, err, want)
		}
		t.Cleanup(c.release)
		return c
	}
	first := start(original, "first", "")
	if _, err := (&cache{dir: original}).succeed("twin"); !errors.Is(err, durable.ErrLocked) {
		t.Errorf("a second process in a directory that is in use got %v", err)
	}
	if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	start(copied, "clone", "")
	first.release()
	if err := os.Rename(original, renamed); err != nil {
		t.Fatal(err)
	}
	start(renamed, "second", "first")
}
