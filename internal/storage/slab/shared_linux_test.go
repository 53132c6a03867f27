package slab

import (
	"os"
	"syscall"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestOnlyItsUserMayOpenASharedArenaAndOnlyToRead(t *testing.T) {
	a := testutil.Must(NewShared())
	defer a.Close()
	file := a.file
	if mode := testutil.Must(file.Stat()).Mode().Perm(); mode != 0o400 {
		t.Errorf("its mode is %v", mode)
	}
	other := testutil.Must(os.Open(os.DevNull))
	defer other.Close()
	if _, err := Inherit(other); err == nil {
		t.Error("another file passes for an arena")
	}
}

func TestASharedArenaReturnsItsMemoryAndOutlivesItsWriter(t *testing.T) {
	const size = 1024
	a := testutil.Must(NewShared())
	file := a.file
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
	heir := testutil.Must(Inherit(a.Detach()))
	defer heir.Close()
	if string(heir.shared[refs[0]<<alignBits:][2:6]) != "fare" {
		t.Error("its heir has lost the last block")
	}
}
