// Package steal measures how much CPU time a virtual machine's host withholds from it.
package steal

import (
	"os"
	"strconv"
	"strings"
)

// Ticks is a machine's CPU time since it booted.
type Ticks struct {
	// Wanted is the time in which a core had work, and Stolen the part in which it could not run.
	Wanted, Stolen float64
}

// Read returns zero on a system that counts no ticks.
func Read() Ticks {
	stat, _ := os.ReadFile("/proc/stat")
	return parse(string(stat))
}

func parse(stat string) (t Ticks) {
	const idle, waitingForDisk, stolen = 3, 4, 7 // columns
	line, _, _ := strings.Cut(stat, "\n")
	columns := strings.Fields(strings.TrimPrefix(line, "cpu"))
	for i, column := range columns[:min(stolen+1, len(columns))] {
		ticks, _ := strconv.ParseFloat(column, 64)
		if i != idle && i != waitingForDisk {
			t.Wanted += ticks
		}
		if i == stolen {
			t.Stolen = ticks
		}
	}
	return t
}

// ShareSince returns the share of the wanted time that was stolen.
func (t Ticks) ShareSince(earlier Ticks) float64 {
	return (t.Stolen - earlier.Stolen) / max(t.Wanted-earlier.Wanted, 1)
}
