package sicken

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Silence has the kernel drop all that arrives on the connections which a process has
// accepted at addr, as a firewall does that has forgotten them. Nothing is reset, and new
// connections work. It takes the right to debug that process, which its parent has.
func Silence(pid int, addr string) error {
	_, port, err := net.SplitHostPort(addr)
	if err != nil {
		return err
	}
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return fmt.Errorf("open process %d: %w", pid, err)
	}
	defer unix.Close(process)
	files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return err
	}
	for _, file := range files {
		theirs, _ := strconv.Atoi(file.Name()) // the names are numbers
		fd, err := unix.PidfdGetfd(process, theirs, 0)
		if err == nil {
			err = errors.Join(dropIfAccepted(fd, port), unix.Close(fd))
		}
		if err != nil && !errors.Is(err, unix.EBADF) { // that one was closed meanwhile
			return fmt.Errorf("reach the connections of process %d: %w", pid, err)
		}
	}
	return nil
}

func dropIfAccepted(fd int, port string) error {
	local, _ := unix.Getsockname(fd) // nil for what is no socket
	peer, _ := unix.Getpeername(fd)  // and for a listener
	if peer == nil || strconv.Itoa(portOf(local)) != port {
		return nil
	}
	keepNothing := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &keepNothing})
}

func portOf(addr unix.Sockaddr) int {
	switch addr := addr.(type) {
	case *unix.SockaddrInet4:
		return addr.Port
	case *unix.SockaddrInet6:
		return addr.Port
	}
	return 0
}
