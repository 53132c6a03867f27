// Package faults holds Waypoint to its promises while real processes fail.
//
// Each test starts a cluster, and loads it with "waypoint bench" and with
// sessions of its own, which speak RESP and treat tokens as opaque text. Package
// history judges all that those sent and got. A wrong answer or a lost write
// always fails the test. A time limit is excused only for a call during which
// the machine itself was measured to stall, and a test that excuses over 1% of
// its calls fails as INCONCLUSIVE.
//
//	go test ./test/faults/...
//	go test ./test/faults -long -timeout 30m
//	go test ./test/faults -run '^$' -bench Backlog -benchtime 1x -timeout 30m
//
// With -artifacts, the nodes' logs and disks are kept.
package faults
