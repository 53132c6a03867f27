package sim

import (
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
)

// Many runs n seeds from first on, on so many goroutines, and yields the results
// as they come.
func Many(first, n uint64, workers int, opts Options) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		var taken atomic.Uint64
		var wg sync.WaitGroup
		results := make(chan Result, workers)
		for range workers {
			wg.Go(func() {
				for i := taken.Add(1); i <= n; i = taken.Add(1) {
					results <- Run(first+i-1, opts)
				}
			})
		}
		go func() {
			wg.Wait()
			close(results)
		}()
		wanted := true
		for result := range results {
			wanted = wanted && yield(result)
			if !wanted {
				taken.Store(n)
			}
		}
	}
}

// Replay returns the command that runs the schedule again and prints its trace.
func (r Result) Replay() string {
	command := fmt.Sprintf("go run ./internal/lab/sim/cmd/simulate -seed %d -trace", r.Seed)
	if r.Scopes {
		command += " -scopes"
	}
	if r.Decisions {
		command += " -decisions"
	}
	if r.Homes {
		command += " -homes"
	}
	if r.Collections {
		command += " -collections"
	}
	if r.Watches {
		command += " -watches"
	}
	if r.Images {
		command += " -images"
	}
	return command
}
