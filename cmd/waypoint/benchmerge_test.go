package main

import (
	"path/filepath"
	"strconv"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/report"
)

func TestARunCountsOnlyWithEveryGenerator(t *testing.T) {
	args := []string{"bench", "merge"}
	for g := range 3 {
		r := report.Record{Setup: report.Setup{Seconds: 1, Generators: 3}, Generators: []int{g}, Regions: []string{strconv.Itoa(g)}, Seconds: make([]report.Tally, 1)}
		r.Seconds[0].Reads = 1
		args = append(args, filepath.Join(t.TempDir(), "record.json"))
		if err := r.Save(args[len(args)-1]); err != nil {
			t.Fatal(err)
		}
	}
	wantFailure(t, "does not count, since there is no record from generators [2]", args[:4]...)
	wantOutput(t, "3 of 3", args...)
	wantOutput(t, "1 of 3", append(args, "--region", "1")...)
}
