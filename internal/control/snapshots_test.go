package control

import (
	"errors"
	"io"
	"testing"

	"github.com/hashicorp/raft"
)

func TestOnlyTheNewestCompleteSnapshotIsPublished(t *testing.T) {
	store := newSnapshots()
	begin := func(index uint64, text string) raft.SnapshotSink {
		sink, err := store.Create(1, index, 1, raft.Configuration{}, 0, nil)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.WriteString(sink, text); err != nil {
			t.Fatal(err)
		}
		return sink
	}
	expect := func(ended error, want string) {
		t.Helper()
		list, err := store.List()
		if err != nil || ended != nil || len(list) != 1 {
			t.Fatal(list, err, ended)
		}
		_, contents, err := store.Open(list[0].ID)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(contents); err != nil || string(got) != want {
			t.Fatalf("the snapshot is %q, not %q: %v", got, want, err)
		}
	}
	expect(begin(10, "first").Close(), "first")
	interrupted := begin(20, "half of the sec")
	expect(nil, "first")
	expect(errors.Join(interrupted.Cancel(), interrupted.Close()), "first")
	overtaken := begin(30, "third")
	expect(begin(40, "fourth").Close(), "fourth")
	expect(overtaken.Close(), "fourth")
}
