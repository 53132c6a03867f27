package durable

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
)

func TestEveryNewNameIsSynced(t *testing.T) {
	t.Chdir(t.TempDir())
	var safe []string // the names that a directory held when it was synced
	var failure error
	syncFile = func(dir *os.File, _ int64) error {
		names, err := dir.Readdirnames(0)
		for _, name := range names {
			safe = append(safe, filepath.Join(dir.Name(), name))
		}
		return errors.Join(err, failure)
	}
	defer func() { syncFile = sysio.Sync }()

	if err := errors.Join(MkdirAll("a/b/", 0o700), WriteFile("a/b/c", nil, 0o600), MkdirAll("a/b", 0o700)); err != nil {
		t.Fatal(err)
	}
	if want := []string{"a", "a/b", "a/b/c"}; !slices.Equal(safe, want) {
		t.Errorf("synced %q, want %q", safe, want)
	}
	if MkdirAll("a/b/c", 0o700) == nil || MkdirAll("", 0o700) == nil {
		t.Error("a file, or no name at all, passed for a directory")
	}
	failure = errors.New("the disk failed")
	if !errors.Is(WriteFile("a/d", nil, 0o600), failure) || !errors.Is(MkdirAll("a/e", 0o700), failure) {
		t.Error("a failed sync was not reported")
	}
}
