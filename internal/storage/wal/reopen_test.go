package wal

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// replayAll opens the journal in dir, and returns its batches too.
func replayAll(t *testing.T, dir string) (j *Journal, found Recovery, batches []string) {
	t.Helper()
	j, found, err := Open(dir, Replayer{Foresee: func([]byte) {}, Replay: func(batch []byte) error {
		batches = append(batches, string(batch))
		return nil
	}})
	testutil.NoError(t, err)
	return j, found, batches
}

// addAndClose leaves a batch in each of two segments.
func addAndClose(t *testing.T, j *Journal, batch string) Bookmark {
	t.Helper()
	testutil.NoError(t, j.Append([]byte(batch)))
	testutil.Must(j.Rotate())
	testutil.NoError(t, errors.Join(j.Append([]byte(batch)), j.Close()))
	return testutil.Must(j.Bookmark())
}

func TestAReopenedJournalGoesOnWhereItEnded(t *testing.T) {
	dir := t.TempDir()
	j, _, _ := replayAll(t, dir)
	j, found, err := Reopen(dir, addAndClose(t, j, "a"))
	if err != nil || !found.Whole {
		t.Fatal(found, err)
	}
	addAndClose(t, j, "b")
	j, found, batches := replayAll(t, dir)
	defer j.Close()
	if !found.Whole || !slices.Equal(batches, []string{"a", "a", "b", "b"}) {
		t.Errorf("%+v, with %q", found, batches)
	}
}

func TestAJournalThatHasChangedIsNotReopened(t *testing.T) {
	first := func(dir string) string { return filepath.Join(dir, segmentName(1)) }
	for name, change := range map[string]func(t *testing.T, dir string) error{
		"used since": func(t *testing.T, dir string) error {
			j, _, _ := replayAll(t, dir)
			return errors.Join(j.Append([]byte("b")), j.Close())
		},
		"wiped":            func(_ *testing.T, dir string) error { return os.RemoveAll(dir) },
		"cut short":        func(_ *testing.T, dir string) error { return os.Truncate(first(dir), 10) },
		"lacks a segment":  func(_ *testing.T, dir string) error { return os.Remove(first(dir)) },
		"lacks a manifest": func(_ *testing.T, dir string) error { return os.Remove(filepath.Join(dir, manifestName)) },
		"a copy": func(_ *testing.T, dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "journal")
			j, _, _ := replayAll(t, dir)
			at := addAndClose(t, j, "a")
			testutil.NoError(t, change(t, dir))
			if _, _, err := Reopen(dir, at); !errors.Is(err, errChanged) {
				t.Fatal(err)
			}
			j, _, _ = replayAll(t, dir)
			testutil.NoError(t, j.Close())
		})
	}
}
