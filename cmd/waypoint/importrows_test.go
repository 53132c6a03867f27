package main

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestTheHighestRevisionOfAKeyIsImportedOrElseItsFirstRow(t *testing.T) {
	t.Parallel()
	s := &slowImport{t: t, cluster: devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})}
	const expired = `"value":"expired","expires_unix_ms":1000}`
	file := fileOf(t,
		`{"key":"first",`+expired, `{"key":"first","value":"later"}`,
		`{"key":"higher-first","rev":2,`+expired, `{"key":"higher-first","rev":1,"value":"1"}`,
		`{"key":"higher-last","rev":1,"value":"1"}`, `{"key":"higher-last","rev":2,`+expired,
		`{"key":"lower-first","rev":1,`+expired, `{"key":"lower-first","rev":2,"value":"2"}`,
		`{"key":"unordered","rev":1,"value":"1"}`, `{"key":"unordered","rev":3,"value":"3"}`, `{"key":"unordered","rev":2,"value":"2"}`,
		`{"key":"unrevised","value":"first"}`, `{"key":"unrevised","rev":5,"value":"5"}`,
		`{"key":"between","rev":1,"value":"1"}`, `{"key":"between","rev":2,`+expired, `{"key":"between","rev":3,"value":"3"}`,
		`{"exported":16}`)
	wantOutput(t, "cached", "import", "--dir", s.cluster.Dir(), file)
	s.dial("us-east-1").Expect("MGET first higher-first higher-last lower-first unordered unrevised between", "*[_ _ _ $2 $3 $first $3]")
}
