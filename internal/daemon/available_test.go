package daemon

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestMemoryHighIsTheLowestAboveTheProcess(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":                        {Data: []byte("4:memory:/other\n0::/pods/pod/node\n")},
		"sys/fs/cgroup/other/memory.high":         {Data: []byte("1000\n")},
		"sys/fs/cgroup/pods/memory.high":          {Data: []byte("9000\n")},
		"sys/fs/cgroup/pods/pod/memory.high":      {Data: []byte("5000\n")},
		"sys/fs/cgroup/pods/pod/node/memory.high": {Data: []byte("max\n")},
	}
	if got := memoryHigh(root); got != 5000 {
		t.Errorf("memory.high is %d", got)
	}
	container := fstest.MapFS{"proc/self/cgroup": {Data: []byte("0::/\n")}, "sys/fs/cgroup/memory.high": {Data: []byte("7000\n")}}
	if got := memoryHigh(container); got != 7000 {
		t.Errorf("in a container, memory.high is %d", got)
	}
	if got := memoryHigh(fstest.MapFS{}); got != math.MaxUint64 {
		t.Errorf("with no cgroups, memory.high is %d", got)
	}
}

func TestTheMemoryLimitFitsTheCgroup(t *testing.T) {
	const mib, none = 1 << 20, math.MaxUint64
	for _, c := range []struct {
		asked           Size
		machine, cgroup uint64
		want            Size
	}{
		{0, 1000 * mib, none, 600 * mib},
		{0, 8000 * mib, 1000 * mib, 600 * mib},
		{0, 8000 * mib, none, 5400 * mib},
		{0, 8000 * mib, 4000 * mib, 2600 * mib},
		{900 * mib, 1000 * mib, none, 900 * mib},
		{700 * mib, 8000 * mib, 1000 * mib, 700 * mib},
		{900 * mib, 8000 * mib, 1000 * mib, 720 * mib},
		{200 * mib, 8000 * mib, 200 * mib, 120 * mib},
	} {
		if got := memoryLimit(c.asked, c.machine, c.cgroup); got != c.want {
			t.Errorf("%+v gives %v", c, got)
		}
	}
}
