package slab

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func sharedArena(t *testing.T) (*Arena, *os.File) {
	a := testutil.Must(NewShared())
	file := testutil.Must(a.ReadOnly())
	t.Cleanup(func() { a.Close(); file.Close() })
	return a, file
}

func TestOnlyItsUserMayOpenASharedArenaAndOnlyToRead(t *testing.T) {
	_, file := sharedArena(t)
	if mode := testutil.Must(file.Stat()).Mode().Perm(); mode != 0o400 {
		t.Errorf("its mode is %v", mode)
	}
	if _, err := mapFile(file, unix.PROT_READ|unix.PROT_WRITE); !errors.Is(err, unix.EACCES) {
		t.Errorf("mapping it for writing gave %v", err)
	}
	other := testutil.Must(os.Open(os.DevNull))
	defer other.Close()
	if _, err := Map(other); err == nil {
		t.Error("another file passes for an arena")
	}
}

func TestASharedArenaReturnsItsMemoryAndOutlivesItsWriter(t *testing.T) {
	const size = 1024
	a, file := sharedArena(t)
	m := testutil.Must(Map(file))
	defer m.Close()
	used := func() int64 { return 512 * testutil.Must(file.Stat()).Sys().(*syscall.Stat_t).Blocks }
	owner, refs := a.Register(func(_, _ Ref) {}), make([]Ref, 2*poolFromBytes/size)
	for i := range refs {
		refs[i] = a.Alloc(owner, size)
	}
	if a.pool.touching.Wait(); used() < a.Bytes()*9/10 || used() > a.Bytes()*11/10 {
		t.Errorf("the file takes %d bytes, and the arena counts %d", used(), a.Bytes())
	}
	for _, r := range refs[1:] {
		a.Free(r, size)
	}
	for !a.Packed() {
		a.Compact(1 << 20)
	}
	if used() > hugeBytes {
		t.Errorf("the file still takes %d bytes", used())
	}
	copy(a.Block(refs[0])[2:], "fare")
	if a.Close(); string(m.Block(refs[0])[2:6]) != "fare" {
		t.Error("the reader has lost the last block")
	}
}
