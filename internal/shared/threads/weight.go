package threads

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// SetNiceness sets the process's claim on busy processors, from 0, the usual, to 19. Each step takes
// a fifth off. It reports false if it should be called again, as Linux takes ten such changes a second.
//
// Linux shares processors among sessions, so a thread's own niceness counts only within its session. And
// only a session's can be put back without privileges. So this does nothing for a process that does not lead
// its own session, nor where control groups share the processors out, nor on other systems.
func SetNiceness(niceness int) (done bool) {
	if leader, _ := unix.Getsid(0); leader != os.Getpid() {
		return true
	}
	return !errors.Is(os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(niceness)), 0), unix.EAGAIN)
}
