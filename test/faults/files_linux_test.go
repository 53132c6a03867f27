package faults

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func TestClientsCannotTakeTheLastFileDescriptors(t *testing.T) {
	const files = 1024
	r := start(t, 1, 3)
	n := r.dev.File().Nodes[0]
	r.must(unix.Prlimit(n.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: files}, nil))
	first := r.connect(n)
	for range files + 100 {
		r.connect(n)
	}
	r.eventually("a further client is told why it is refused", func() bool {
		reply, _ := r.connect(n).Do(quickLimit, "PING")
		return strings.HasPrefix(resptest.Text(reply), "-ERR max number of clients")
	})
	r.web.CloseIdleConnections()
	if !r.get(n, "/healthz", nil) {
		t.Error("the health check is not answered")
	}
	// The journal opens new files as it is compacted.
	for range 100 {
		r.insist(first, []string{"SET", "fare", strings.Repeat("v", 1<<20)})
	}
	if strings.Contains(r.log(n.Name), "too many open files") {
		t.Error("the node ran out of file descriptors")
	}
}
