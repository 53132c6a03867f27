package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/runtime/host"
)

// unhurried is a node that takes a millisecond over each call, where the fake clock would give it none.
type unhurried struct{ Backend }

func (u unhurried) Submit(calls []*host.Call, _ bool) (anyReady bool) {
	for i := range calls {
		time.Sleep(time.Millisecond)
		anyReady = u.Backend.Submit(calls[i:i+1], false) || anyReady
	}
	return anyReady
}

// One atomic write in its place was far slower on a shared key. See journal/bugs/recovery/what-a-delete-counts.md.
func TestNoReaderSeesPartOfADeleteOfSeveralKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVirtual(t)
		backend := &c.servers[0].host
		backend.Store(new(Backend(unhurried{*backend.Load()})))
		set, del, exists := []string{"MSET"}, []string{"DEL", "absent", "seat:0"}, []string{"EXISTS"}
		const keys = 12
		for i := range keys {
			key := fmt.Sprint("seat:", i)
			set, del, exists = append(set, key, "ada"), append(del, key), append(exists, key)
		}
		end := time.Now().Add(300 * time.Millisecond)
		var readers sync.WaitGroup
		var sawPart atomic.Bool
		for region := range c.servers {
			reader := c.connect(region)
			readers.Go(func() {
				for time.Now().Before(end) {
					if got := exchange(t, reader, exists)[0]; got.Err() != nil {
						t.Errorf("in region %d, a read gave %v", region, got.Err())
					} else if got.Int%keys != 0 {
						sawPart.Store(true)
					}
				}
			})
		}
		for writer := c.connect(0); time.Now().Before(end); time.Sleep(3 * time.Millisecond) {
			exchange(t, writer, set)
			if got := exchange(t, writer, del)[0]; got.Int != keys {
				t.Errorf("the delete gave %+v", got)
			}
		}
		if readers.Wait(); !sawPart.Load() {
			t.Error("this passes now, so make it an ordinary test")
		}
		t.Log("expected to fail, for the known issue \"a reader sees part of a delete\"")
	})
}

// Each region must answer without the other, as in a cut. See journal/bugs/recovery/what-a-delete-counts.md.
func TestOnlyOneOfTwoDeletesCountsAFreeKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startVirtual(t)
		near, far, del := c.connect(0), c.connect(1), []string{"DEL", "job"}
		exchange(t, near, []string{"SET", "job", "ada"})
		time.Sleep(time.Second)
		if counted := exchange(t, near, del)[0].Int + exchange(t, far, del)[0].Int; counted != 2 {
			t.Errorf("they counted %d; if this passes now, make it an ordinary test", counted)
		}
		t.Log("expected to fail, for the known issue \"two deletes count one key\"")
	})
}
