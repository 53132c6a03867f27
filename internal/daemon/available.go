package daemon

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// The default limit is defaultShare of the memory less reserveBytes, and at least leastShare.
	// A process at its bound then leaves an eighth to the kernel, its sockets, and the journal's
	// pages on their way to disk.
	defaultShare, reserveBytes, leastShare = 0.7, 200 << 20, 0.6
	// A process occupies at most residentFactor times its memory limit, plus residentBytes.
	residentFactor, residentBytes = 1.25, 100 << 20
)

// memoryLimit returns the limit for a node that was asked for so much, or for zero.
// The kernel would kill or throttle a process that outgrew its cgroup, so a limit
// that allows that is lowered.
func memoryLimit(asked Size, machine, cgroup uint64) Size {
	usual := func(available uint64) float64 {
		return max(float64(available)*defaultShare-reserveBytes, float64(available)*leastShare)
	}
	if asked == 0 {
		return Size(min(usual(min(machine, cgroup)), float64(maxMemoryLimit)))
	}
	fits := max((float64(cgroup)-residentBytes)/residentFactor, usual(cgroup))
	if fits < float64(asked) {
		return Size(fits)
	}
	return asked
}

// availableMemory returns the machine's memory, and the most that its cgroup lets
// this process use.
func availableMemory() (machine, cgroup uint64) {
	machine, _ = memlimit.FromSystem() // zero if unknown, which fails the check on the limit
	cgroup = memoryHigh(os.DirFS("/"))
	if hard, err := memlimit.FromCgroup(); err == nil {
		cgroup = min(cgroup, hard)
	}
	return machine, cgroup
}

// memoryHigh returns the use from which the kernel throttles this process: the lowest
// memory.high of its cgroup and of those above. The library reads only memory.max.
func memoryHigh(root fs.FS) uint64 {
	lowest := uint64(math.MaxUint64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // without it there is no limit
	for line := range strings.Lines(string(groups)) {
		group, unified := strings.CutPrefix(strings.TrimSpace(line), "0::")
		for unified {
			text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", group, "memory.high"))
			if high, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				lowest = min(lowest, high)
			}
			parent := path.Dir(group)
			if parent == group {
				break
			}
			group = parent
		}
	}
	return lowest
}
