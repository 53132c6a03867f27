package host_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestACheckpointThatWasCutShortIsResumed(t *testing.T) {
	t.Parallel()
	replicaSet, want := hosttest.Start(t, false), map[string]string{}
	for i := range 40 {
		key := fmt.Sprint("key", i)
		want[key] = testutil.Noise(key, 32<<10)
		do(t, replicaSet.Hosts[0], gateway.Set, key, want[key])
	}
	restart := func() {
		for _, stop := range replicaSet.Stop {
			testutil.NoError(t, stop())
		}
		replicaSet.StartAgain()
	}
	// A checkpoint whose context has ended takes one step.
	ended, end := context.WithCancel(t.Context())
	end()
	var marks []uint64
	for _, h := range replicaSet.Hosts {
		marks = append(marks, h.Journal().NextMark())
		testutil.NoError(t, h.Checkpoint(ended))
	}
	want["key0"] = strings.Repeat("later", 9)
	do(t, replicaSet.Hosts[0], gateway.Set, "key0", want["key0"])
	restart()
	for i, h := range replicaSet.Hosts {
		hosttest.Eventually(t, "the old segments go", func() bool { return !h.Journal().HasBefore(marks[i]) })
		if next := h.Journal().NextMark(); next != marks[i]+1 {
			t.Errorf("checkpoint %d was followed by %d", marks[i], next-1)
		}
	}
	restart()
	for key, value := range want {
		if got := do(t, replicaSet.Hosts[0], gateway.Get, key, "").Results[0].Value; string(got) != value {
			t.Errorf("%s is %.12q; want %.12q", key, got, value)
		}
	}
}
