package dev_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestNoThreadBlocksOnTheLifeline(t *testing.T) {
	n := devtest.Start(t, devtest.Options{Regions: 1}).File().Nodes[0]
	info, err := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/0", n.PID))
	var position, flags int
	if err == nil {
		_, err = fmt.Sscanf(string(info), "pos: %d\nflags: %o", &position, &flags)
	}
	if err != nil || flags&syscall.O_NONBLOCK == 0 {
		t.Errorf("standard input has the flags %#o, error %v", flags, err)
	}
}
