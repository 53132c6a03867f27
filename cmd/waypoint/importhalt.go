package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

// haltPatience is how long rows wait for a halt, which needs every region.
const haltPatience = 10 * time.Second

// importHalt stops a cluster's decisions as it takes a backup. That lacks the holds which were granted
// after it was made, and their owners may still rely on them.
type importHalt struct {
	flags clusterFlags
	once  sync.Once
	// done is nil until it has begun. Err is set when that is closed.
	done chan struct{}
	err  error
}

// begin returns once decisions have halted, or have been slow to. The rows can then be loaded meanwhile.
func (h *importHalt) begin(ctx context.Context) (err error) {
	h.once.Do(func() {
		h.done = make(chan struct{})
		go func() {
			defer close(h.done)
			h.err = h.flags.administer("", func(a *admin.Admin) error { return a.HaltForImport(ctx) })
		}()
		select {
		case <-h.done:
			if err = h.failure(); err == nil {
				fmt.Println("decisions have halted, so clients may start")
			}
		case <-time.After(haltPatience):
		}
	})
	return err
}

// finish waits for the halt, if one was begun, and tells the operator of it.
func (h *importHalt) finish() error {
	if h.done == nil {
		return nil
	}
	if <-h.done; h.err == nil {
		fmt.Println("decisions are halted, since the backup lacks any later hold; once the longest hold has ended, run `waypoint home resume`")
	}
	return h.failure()
}

func (h *importHalt) failure() error {
	if h.err == nil {
		return nil
	}
	return fmt.Errorf("decisions could not be halted, so a hold from after the backup could be granted again; run this again: %w", h.err)
}
