package main

import (
	"fmt"
	"os"
	"time"
)

// progress tells how far a command has come with its rows.
type progress struct{ started, shown time.Time }

func newProgress(started time.Time) *progress { return &progress{started: started, shown: started} }

func (p *progress) line(rows int, text string) string {
	elapsed := time.Since(p.started).Seconds()
	return fmt.Sprintf("%s, in %.1f s (%.0f rows/s)", text, elapsed, float64(rows)/elapsed)
}

// show writes the line to the standard error, at most once a second.
func (p *progress) show(rows int, text string) {
	if time.Since(p.shown) >= time.Second {
		p.shown = time.Now()
		fmt.Fprintln(os.Stderr, p.line(rows, text))
	}
}
