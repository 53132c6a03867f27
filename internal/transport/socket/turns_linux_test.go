package socket

import (
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"
)

func (t *Turns) waiters() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.begun.Len() + t.fresh.Len()
}

// holdTurn returns Turns whose turn is taken, and the handshake that has it.
func holdTurn(t *testing.T) (*Turns, *handshake) {
	holder := &handshake{turns: new(Turns)}
	if err := holder.take(); err != nil {
		t.Fatal(err)
	}
	return holder.turns, holder
}

func TestBegunHandshakesGoFirstAndThenTheNewest(t *testing.T) {
	turns, holder := holdTurn(t)
	var order []int // guarded by the turn
	var all sync.WaitGroup
	for i, begun := range []bool{false, true, false, true, false} {
		c, far := connect(t)
		defer far.Close()
		all.Go(func() {
			h := &handshake{turns: turns, conn: c, begun: begun}
			if err := h.take(); err != nil {
				t.Error(err)
				return
			}
			order = append(order, i)
			h.leave()
		})
		for turns.waiters() <= i {
			time.Sleep(time.Millisecond)
		}
	}
	holder.leave()
	all.Wait()
	if want := []int{1, 3, 4, 2, 0}; !slices.Equal(order, want) || turns.busy {
		t.Errorf("the order was %v, want %v; the turn is still taken: %v", order, want, turns.busy)
	}
}

func TestACallerThatHangsUpLeavesTheLine(t *testing.T) {
	turns, holder := holdTurn(t)
	defer holder.leave()
	c, far := connect(t)
	_, err := far.Write([]byte("a hello that is never read"))
	if err := errors.Join(err, far.Close()); err != nil {
		t.Fatal(err)
	}
	if err := turns.Secure(t.Context(), c, tls.Server, new(tls.Config)); !errors.Is(err, io.ErrUnexpectedEOF) || turns.waiters() != 0 {
		t.Errorf("the handshake ended with %v, and %d still wait", err, turns.waiters())
	}
}
