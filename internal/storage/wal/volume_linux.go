package wal

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel makes directories in sysfs when it first mounts a file system, and removes
// them with the last unmount, which is when unsynced data may be dropped. Their inode
// numbers only rise, and are the same in every container.

const (
	zfsMagic = 0x2fc12fc1
	// btrfsInfo is BTRFS_IOC_FS_INFO, whose result has the file system's UUID at btrfsUUID.
	btrfsInfo, btrfsInfoBytes, btrfsUUID = 0x8400941f, 1024, 16
	// markHint is RWH_WRITE_LIFE_NONE, which changes no write.
	markHint = 1
)

// mountOf describes the life of a file's file system.
func mountOf(f *os.File) (m mount, err error) {
	var stat unix.Stat_t
	var kind unix.Statfs_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return m, &os.PathError{Op: "stat", Path: f.Name(), Err: err}
	}
	if err := unix.Fstatfs(int(f.Fd()), &kind); err != nil {
		return m, &os.PathError{Op: "statfs", Path: f.Name(), Err: err}
	}
	device := fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	// ext4, XFS and F2FS have the first. The second is that of NFS and FUSE, or else of a disk, which outlasts its mounts.
	var own []uint64
	if link, err := os.Readlink("/sys/dev/block/" + device); err == nil {
		own = inodesOf("/sys/fs/*/" + filepath.Base(link))
	}
	backing := inodesOf("/sys/class/bdi/" + device)
	m.released, m.marked = fmt.Sprint(slices.Concat(own, backing)), hint(f, unix.F_GET_RW_HINT, 0) == markHint

	switch magic := uint32(kind.Type); {
	case magic == unix.OVERLAYFS_SUPER_MAGIC, magic == zfsMagic:
		// Nothing says which directory is theirs, so all that there were must have lasted.
		all := inodesOf("/sys/fs/ext4/*", "/sys/fs/xfs/*", "/sys/fs/f2fs/*", "/sys/fs/btrfs/*", "/sys/class/bdi/*")
		slices.Sort(all)
		for i := range all {
			m.names = append(m.names, fmt.Sprint("all", all[:i+1]))
		}
	case magic == unix.BTRFS_SUPER_MAGIC:
		if own = btrfsInodes(f); own != nil {
			m.names = []string{fmt.Sprint(own)}
		}
	case own != nil, backing != nil && unix.Major(stat.Dev) == 0:
		m.names = []string{m.released}
	}
	return m, nil
}

func inodesOf(patterns ...string) (inodes []uint64) {
	for _, pattern := range patterns {
		dirs, _ := filepath.Glob(pattern) // the pattern is valid
		for _, dir := range dirs {
			var stat unix.Stat_t
			if unix.Stat(dir, &stat) == nil {
				inodes = append(inodes, stat.Ino)
			}
		}
	}
	return inodes
}

func btrfsInodes(f *os.File) []uint64 {
	var info [btrfsInfoBytes]byte
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), btrfsInfo, uintptr(unsafe.Pointer(&info))); errno != 0 {
		return nil
	}
	id := info[btrfsUUID:]
	return inodesOf(fmt.Sprintf("/sys/fs/btrfs/%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:16]))
}

// mark leaves a sign on the file's inode that is in memory alone, if the kernel can.
func mark(f *os.File) { hint(f, unix.F_SET_RW_HINT, markHint) }

// hint sets or gets a file's hint of how long its data lives. A failure leaves value as it is.
func hint(f *os.File, command uintptr, value uint64) uint64 {
	_, _, _ = unix.Syscall(unix.SYS_FCNTL, f.Fd(), command, uintptr(unsafe.Pointer(&value)))
	return value
}
