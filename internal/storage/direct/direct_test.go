package direct

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAReaderGivesAFileOfAnySize(t *testing.T) {
	noise := make([]byte, 5*TransferBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // it cannot fail
	for _, size := range []int{0, 1, AlignBytes, TransferBytes - 1, TransferBytes, TransferBytes + 1, len(noise) - 7, len(noise)} {
		path := filepath.Join(t.TempDir(), "file")
		testutil.NoError(t, os.WriteFile(path, noise[:size], 0o600)) // it stays unsynced, as after a crash
		f := testutil.Must(os.Open(path))
		r := NewReader(f)
		if got := testutil.Must(io.ReadAll(r)); !bytes.Equal(got, noise[:size]) {
			t.Errorf("a file of %d bytes gave %d, or others", size, len(got))
		}
		r.Stop()
		testutil.NoError(t, f.Close())
	}
}

func TestAReaderReportsWhatCannotBeRead(t *testing.T) {
	dir := testutil.Must(os.Open(t.TempDir()))
	defer dir.Close()
	r := NewReader(dir)
	defer r.Stop()
	if _, err := io.ReadAll(r); err == nil {
		t.Error("a directory passed for an empty file")
	}
}
