package host_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/fares"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/runtime/host"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

type caller func()

func (c *caller) Deliver() { (*c)() }

func submit(h *host.Host, kind gateway.Kind, key, value string) (*host.Call, chan struct{}) {
	done := make(chan struct{})
	once := caller(sync.OnceFunc(func() { close(done) }))
	call := &host.Call{Op: gateway.Op{Kind: kind, Plain: true, Keys: [][]byte{[]byte(key)}, Value: []byte(value)}, Caller: &once}
	h.Submit([]*host.Call{call}, false)
	if call.Ready() {
		once()
	}
	return call, done
}

func do(t *testing.T, h *host.Host, kind gateway.Kind, key, value string) (call *host.Call) {
	t.Helper()
	hosttest.Eventually(t, "the call succeeds", func() bool {
		var done chan struct{}
		call, done = submit(h, kind, key, value)
		<-done
		return !errors.Is(call.Err, gateway.ErrTryAgain)
	})
	if call.Err != nil {
		t.Fatal(call.Err)
	}
	return call
}

func TestWritesSurviveAReplayOnSeveralCores(t *testing.T) {
	host.TakeJournalsForLong(t)
	TestWritesSurviveACheckpointAndARestart(t)
}

func TestWritesSurviveACheckpointAndARestart(t *testing.T) {
	for _, syncAlways := range []bool{false, true} {
		t.Run(fmt.Sprint("syncAlways=", syncAlways), func(t *testing.T) {
			t.Parallel()
			replicaSet := hosttest.Start(t, syncAlways)
			want := map[string]string{}
			write := func(i int) {
				key, value := fmt.Sprint("key", i%50), strings.Repeat(fmt.Sprint(i), 2000)
				do(t, replicaSet.Hosts[i%3], gateway.Set, key, value)
				want[key] = value
			}
			for i := range 100 {
				write(i)
			}
			for i := range 600 { // enough to train a dictionary, which the checkpoint must repeat
				key := fmt.Sprint("offer", i)
				want[key] = string(fares.AppendFields(nil, 500, uint64(i)))
				do(t, replicaSet.Hosts[0], gateway.Set, key, want[key])
			}
			checkpointed := make(chan error)
			for _, h := range replicaSet.Hosts {
				go func() { checkpointed <- h.Checkpoint(t.Context()) }()
			}
			for i := range 20 {
				write(100 + i)
			}
			for range replicaSet.Hosts {
				if err := <-checkpointed; err != nil {
					t.Fatal(err)
				}
			}
			for _, stop := range replicaSet.Stop {
				if err := stop(); err != nil {
					t.Fatal(err)
				}
			}
			replicaSet.StartAgain()
			for key, value := range want {
				if got := do(t, replicaSet.Hosts[0], gateway.Get, key, "").Results[0].Value; string(got) != value {
					t.Errorf("%s is %.12q; want %.12q", key, got, value)
				}
			}
		})
	}
}

func TestFailedJournalStopsTheNodeBeforeItAnswers(t *testing.T) {
	t.Parallel()
	replicaSet := hosttest.Start(t, false)
	failing := replicaSet.Hosts[0]
	do(t, failing, gateway.Set, "key", "old")
	if err := failing.Journal().Close(); err != nil {
		t.Fatal(err)
	}
	hosttest.Eventually(t, "the node stops", func() bool {
		submit(failing, gateway.Set, "other", "value")
		return failing.Now() == 0
	})
	call, _ := submit(failing, gateway.Set, "key", "new")
	if err := replicaSet.Stop[0](); err == nil || !strings.Contains(err.Error(), "journal") {
		t.Errorf("Run returned %v", err)
	}
	if call.Ready() {
		t.Error("a write was answered without a journal")
	}
	if got := do(t, replicaSet.Hosts[1], gateway.Get, "key", "").Results[0].Value; string(got) != "old" {
		t.Errorf("the other two read %q", got)
	}
}

func TestFloodWaitsItsTurnAndAllFinishes(t *testing.T) {
	t.Parallel()
	replicaSet := hosttest.Start(t, false)
	h := replicaSet.Hosts[0]
	// Without peers every write takes its whole deadline, so they pile up. Those
	// with values this large keep their places in the window meanwhile.
	value := testutil.Noise("v", 2<<10)
	if err := errors.Join(replicaSet.Stop[1](), replicaSet.Stop[2]()); err != nil {
		t.Fatal(err)
	}
	var clients sync.WaitGroup
	for i := range 3 * host.MinInFlight {
		clients.Go(func() {
			call, done := submit(h, gateway.Set, fmt.Sprint(i), value)
			if inFlight := h.InFlight(); inFlight > 2*host.MinInFlight {
				t.Errorf("%d calls are in hand", inFlight)
			}
			if <-done; !errors.Is(call.Err, gateway.ErrTryAgain) {
				t.Errorf("a write without replicas gave %v", call.Err)
			}
		})
	}
	clients.Wait()
}
