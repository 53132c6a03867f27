package slab

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CanShare says whether this system has shared Arenas.
const CanShare = true

// NewFile returns an empty file in memory. It is in no directory, so no mount's size limits it, and
// it goes with its last descriptor or mapping. Only this user may open it again, and only to read.
func NewFile(label string) (*os.File, error) {
	fd, err := unix.MemfdCreate(label, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), label)
	if err := file.Chmod(0o400); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// NewShared returns an Arena whose memory can outlive this program; see Detach.
func NewShared() (*Arena, error) {
	file, err := NewFile("waypoint-store")
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Truncate(fileBytes), sealSize(file)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	a, err := Inherit(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return a, nil
}

// sealSize keeps a mapping from ever faulting past the file's end.
func sealSize(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	return os.NewSyscallError("fcntl", err)
}

// mapFile maps the whole file where huge pages can back it. That takes addresses, but no memory.
func mapFile(file *os.File) ([]byte, error) {
	room, err := unix.MmapPtr(-1, 0, nil, fileBytes+hugeBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	all, skip := unsafe.Slice((*byte)(room), fileBytes+hugeBytes), -uintptr(room)%hugeBytes
	mem := all[skip:][:fileBytes:fileBytes]
	if _, err := unix.MmapPtr(int(file.Fd()), 0, unsafe.Pointer(&mem[0]), fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		unmapFile(all)
		return nil, os.NewSyscallError("mmap", err)
	}
	unmapFile(all[:skip])
	unmapFile(all[skip+fileBytes:])
	if err := unix.Madvise(mem, unix.MADV_DONTDUMP); err != nil { // a core dump would fill every hole
		unmapFile(mem)
		return nil, os.NewSyscallError("madvise", err)
	}
	return mem, nil
}
