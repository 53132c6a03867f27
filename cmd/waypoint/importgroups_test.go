package main

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestOverwrittenRowsStayInTheirGroups(t *testing.T) {
	t.Parallel()
	const generation, next = "1700000000000000-0123456789abcdef:", "1800000000000000-0123456789abcdef:"
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})}
	s.dial("us-east-1").Expect("MSET fare 480 tax 30", "+OK")
	file := fileOf(t, `{"key":"fare","value":"`+generation+`399"}`, `{"key":"tax","value":"`+generation+`35"}`, `{"key":"tax","value":"40"}`, `{"exported":3}`)
	wantOutput(t, "3 cached", "import", "--dir", s.cluster.Dir(), "--overwrite", file)
	s.everyNode("WP.LOAD fare new GROUP "+generation, "$"+generation+"399 _]")
	s.everyNode("WP.LOAD fare new GROUP "+next, " _ $")
	s.everyNode("WP.LOAD tax new GROUP "+next, "$40 $WRITTEN]")
}
