package server

import (
	"runtime"
	"sync"
)

// A connection whose socket never empties would keep its thread for a whole time slice, and stay
// ready to run. Behind 200 of those, a lone read would wait for seconds. So they queue among
// themselves between inputs, and the scheduler sees only one or two.

// streamingCommands in one input, with more behind it, make a connection one of those.
const streamingCommands = 32

// turns is that queue. No work is done in it, so one that blocks holds up no other.
type turns struct{ mu sync.Mutex }

func (t *turns) await() {
	t.mu.Lock()
	defer t.mu.Unlock()
	runtime.Gosched()
}
