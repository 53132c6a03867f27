package slab

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A shared Arena lies in one sparse file in memory, where a Ref is an offset. A planned restart hands that on.
const fileBytes = maxChunks * chunkBytes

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
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() != fileBytes {
		return nil, fmt.Errorf("%s is not a shared store of this release", file.Name())
	}
	mem, err := mapFile(file)
	if err != nil {
		return nil, err
	}
	return &Arena{file: file, shared: mem, flat: mem}, nil
}

// unmapFile forgets the memory either way; a failure costs addresses.
func unmapFile(mem []byte) {
	_ = unix.MunmapPtr(unsafe.Pointer(unsafe.SliceData(mem)), uintptr(len(mem)))
}
