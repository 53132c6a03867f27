package host_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestImagesComeBackOrAreCopiedAgain(t *testing.T) {
	host.TakeJournalsForLong(t)
	replicaSet, want := hosttest.Start(t, false), map[string]string{}
	for i := range 160 {
		key := fmt.Sprint("key", i)
		want[key] = testutil.Noise(key, 32<<10)
		do(t, replicaSet.Hosts[0], gateway.Set, key, want[key])
	}
	images := func() []string {
		return testutil.Must(filepath.Glob(filepath.Join(replicaSet.Hosts[0].Dir(), "*.image")))
	}
	restartAfter := func(harm func()) {
		t.Helper()
		for _, stop := range replicaSet.Stop {
			testutil.NoError(t, stop())
		}
		harm()
		replicaSet.StartAgain()
		for key, value := range want {
			if got := do(t, replicaSet.Hosts[0], gateway.Get, key, "").Results[0].Value; string(got) != value {
				t.Fatalf("%s is %.12q; want %.12q", key, got, value)
			}
		}
	}
	checkpoint := func() {
		t.Helper()
		for _, h := range replicaSet.Hosts {
			hosttest.Eventually(t, "all has settled", func() bool {
				keys := 0
				for _, r := range h.Status().Replicas {
					keys += r.Keys
				}
				return keys == len(want)
			})
			testutil.NoError(t, h.Checkpoint(t.Context()))
		}
		if n := len(images()); n != replicaSet.Hosts[0].Map().Shards {
			t.Fatalf("a checkpoint has left %d images", n)
		}
	}
	checkpoint()
	checkpoint()
	stray := filepath.Join(replicaSet.Hosts[0].Dir(), "journal-0000000000000001.image")
	restartAfter(func() { testutil.NoError(t, os.WriteFile(stray, []byte("unfinished"), 0o600)) })
	if _, err := os.Stat(stray); err == nil {
		t.Error("an image that nothing names is kept")
	}
	restartAfter(func() {
		files := images()
		content := testutil.Must(os.ReadFile(files[0]))
		content[len(content)/2] ^= 1
		testutil.NoError(t, os.WriteFile(files[0], content, 0o600))
		testutil.NoError(t, os.Truncate(files[1], 100))
		testutil.NoError(t, os.Remove(files[2]))
	})
	restartAfter(func() {})
	checkpoint()
}
