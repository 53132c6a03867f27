package socket

import (
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// systemCongestion names the system's congestion control, which any user may give a socket.
var systemCongestion = sync.OnceValue(func() string {
	name, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control") // without it, nothing is renewed
	return strings.TrimSpace(string(name))
})

// Renew starts BBR afresh, and reports whether it did. TCP keeps its window.
//
// BBR measures an empty path once in ten seconds, by sending only four packets for 200 ms and a trip. A stream
// that has no queue gains nothing by that, and on a long link falls behind by as much. A new BBR takes the trip as
// measured. A connection with a queue or a loss is left alone. See journal/decisions/speed/what-outran-the-streams.md.
func (c *Conn) Renew() (renewed bool) {
	name := systemCongestion()
	if c.sys == nil || !strings.HasPrefix(name, "bbr") {
		return false
	}
	_ = c.sys.Control(func(fd uintptr) { // a closed socket needs none
		const open = 0 // TCP_CA_Open
		set := func(name string) bool {
			return unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil
		}
		if info, err := tcpInfo(fd); err == nil && info.Notsent_bytes == 0 && info.Ca_state == open && congestionOf(fd) == name {
			renewed = set("reno") && set(name)
		}
	})
	return renewed
}

func congestionOf(fd uintptr) string {
	name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) // empty for all but TCP
	return name
}
