package control

import (
	"log/slog"
	"testing"
	"time"
)

func TestRequestsEndWithTheirRaftGroup(t *testing.T) {
	a := &Agent{cfg: Config{Log: slog.New(slog.DiscardHandler)}, ctx: t.Context(), process: randomID(), voter: randomID()}
	c, err := a.newRaftGroup()
	if err != nil {
		t.Fatal(err)
	}
	a.raftGroup = c
	a.leaveRaftGroup()
	a.tasks.Wait()
	// By the toss of a coin, Raft refuses each of these or queues it for nobody.
	for range 64 {
		done := make(chan error, 1)
		go func() { done <- c.await(c.raft.LeadershipTransfer()) }()
		select {
		case err := <-done:
			if err == nil {
				t.Fatal("an ended Raft group passed on the lead")
			}
		case <-time.After(10 * time.Second):
			t.Fatal("the request was never answered")
		}
	}
}
