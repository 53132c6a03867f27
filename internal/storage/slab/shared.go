package slab

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A shared Arena lies in one sparse file in memory, where a Ref is an offset. After the blocks
// come the roots, which never move, and from which readers find everything else.
const (
	// RootBytes is the size of a root.
	RootBytes = 32 << 10

	rootsAt   = maxChunks * chunkBytes
	fileBytes = rootsAt + (math.MaxUint16+1)*RootBytes
)

// Root returns memory that readers find by its number. It is zero at first, and lasts as long as the Arena,
// which must be from NewShared or NewOnHeap.
func (a *Arena) Root(number uint16) unsafe.Pointer {
	if a.onHeap && a.roots[number] == nil {
		if a.roots == nil {
			a.roots = map[uint16]*[RootBytes / 8]uint64{}
		}
		a.roots[number] = new([RootBytes / 8]uint64)
	}
	return a.Mapping().Root(number)
}

// Mapping returns one for readers in this process, which is good until Close. If the
// Arena is on the heap, they must take turns with its writer.
func (a *Arena) Mapping() *Mapping {
	if a.onHeap {
		return &Mapping{onHeap: a}
	}
	return &Mapping{mem: a.shared}
}

// Mapping is an Arena as readers see it. Any number of goroutines may use it. What it
// returns can change at any moment, so a reader must copy that, and then prove the copy whole.
type Mapping struct {
	mem    []byte
	onHeap *Arena
	owned  bool
}

// Map opens the file from an Arena's ReadOnly, which may then be closed. The memory outlives its writer.
func Map(file *os.File) (*Mapping, error) {
	mem, err := mapStore(file, unix.PROT_READ)
	if err != nil {
		return nil, err
	}
	return &Mapping{mem: mem, owned: true}, nil
}

// Detach is Close for a shared Arena whose memory is to live on. It returns the file for Inherit.
func (a *Arena) Detach() *os.File {
	a.pool.touching.Wait()
	a.loosening.Wait()
	unmapFile(a.shared)
	file := a.file
	*a = Arena{}
	return file
}

// Inherit takes over the file of an Arena that was kept, unless it fails. Call Resume next.
func Inherit(file *os.File) (*Arena, error) {
	mem, err := mapStore(file, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return nil, err
	}
	return &Arena{file: file, shared: mem}, nil
}

func mapStore(file *os.File, protection int) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != fileBytes {
		return nil, fmt.Errorf("%s is not a shared store of this release", file.Name())
	}
	return mapFile(file, protection)
}

// Close unmaps what Map mapped. No reader may still be using it.
func (m *Mapping) Close() {
	if m.owned {
		unmapFile(m.mem)
	}
	*m = Mapping{}
}

// unmapFile forgets the memory either way; a failure costs addresses.
func unmapFile(mem []byte) {
	_ = unix.MunmapPtr(unsafe.Pointer(unsafe.SliceData(mem)), uintptr(len(mem)))
}

// MaxSharedBytes is the largest block that readers can see.
const MaxSharedBytes = chunkBytes

// Block is the Arena's Block. If a writer is running, it has MaxSharedBytes or more whatever r is.
func (m *Mapping) Block(r Ref) []byte {
	if m.onHeap != nil {
		return m.onHeap.Block(r)
	}
	return m.mem[r%(1<<RefBits)<<alignBits:]
}

// Root is the Arena's Root.
func (m *Mapping) Root(number uint16) unsafe.Pointer {
	if m.onHeap != nil {
		return unsafe.Pointer(cmp.Or(m.onHeap.roots[number], &unusedRoot))
	}
	return unsafe.Pointer(&m.mem[rootsAt+int(number)*RootBytes])
}

var unusedRoot [RootBytes / 8]uint64

// Words returns n words of a block that is 8-byte aligned, from an offset that is too.
func Words[T ~uint64](block []byte, offset, n int) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(block[offset:][:8*n]))), n)
}
