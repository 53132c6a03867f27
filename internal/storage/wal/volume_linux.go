package wal

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// mountIdentity changes when a file's file system is mounted anew. It is the same in
// every container.
func mountIdentity(f *os.File) (string, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return "", &os.PathError{Op: "stat", Path: f.Name(), Err: err}
	}
	device := fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	return fmt.Sprint(superblock(device)), nil
}

// superblock returns the inode numbers of a device's directories in sysfs. The kernel
// makes them when it first mounts the file system, and removes them with the last
// unmount, which is when unsynced data may be dropped. It reuses no such number.
//
// The first kind is that of ext4, XFS and F2FS, and the second of NFS and FUSE.
func superblock(device string) (inodes []uint64) {
	var dirs []string
	if link, err := os.Readlink("/sys/dev/block/" + device); err == nil {
		dirs, _ = filepath.Glob("/sys/fs/*/" + filepath.Base(link)) // the pattern is valid
	}
	for _, dir := range append(dirs, "/sys/class/bdi/"+device) {
		var stat unix.Stat_t
		if unix.Stat(dir, &stat) == nil {
			inodes = append(inodes, stat.Ino)
		}
	}
	return inodes
}
