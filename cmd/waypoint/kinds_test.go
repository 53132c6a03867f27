package main

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// Every kind of record goes through every carrier. test/upgrade does so for the releases' data.

const generation = "1799515868485096-726d695890f8b9a0:"

var compressible = strings.Repeat(`{"fare":399}`, 50)

// recordKind says how to make a key, and what it then is. A step is a command, or one of load, hint and absence.
type recordKind struct {
	steps []string
	// value is what a plain read gives, row what a read-through call gets, and grouped what one gets that names a new group.
	value, row, grouped string
	timed               bool
}

var recordKinds = map[string]recordKind{
	"set":             {[]string{"SET KEY v"}, "$v", "$v", "$v", false},
	"lookalike":       {[]string{"SET KEY " + generation + "v"}, "$" + generation + "v", "$" + generation + "v", "$" + generation + "v", false},
	"touched-set":     {[]string{"SET KEY v", "EXPIREAT KEY AT NX"}, "$v", "$v", "$v", true},
	"set-after-hint":  {[]string{"hint", "SET KEY w"}, "$w", "$w", "$w", false},
	"row":             {[]string{"load v"}, "$v", "$v", "_", false},
	"grouped":         {[]string{"load " + generation + "v"}, "$" + generation + "v", "$" + generation + "v", "_", false},
	"touched-grouped": {[]string{"load " + generation + "v", "EXPIREAT KEY AT NX"}, "$" + generation + "v", "$" + generation + "v", "_", true},
	"touched-row":     {[]string{"load v", "EXPIREAT KEY AT NX", "PERSIST KEY", "GETEX KEY EXAT AT"}, "$v", "$v", "_", true},
	"compressed":      {[]string{"SET KEY " + compressible + " NX"}, "$" + compressible, "$" + compressible, "$" + compressible, false},
	"hint":            {[]string{"hint"}, "$v", "_", "_", false},
	"touched-hint":    {[]string{"hint", "EXPIREAT KEY AT NX"}, "$v", "_", "_", true},
	"absence":         {[]string{"absence"}, "_", "_", "_", false},
	"emptied":         {[]string{"load ", "SET KEY  XX"}, "$", "$", "$", false},
	"deleted":         {[]string{"SET KEY v", "DEL KEY"}, "_", "_", "_", false},
	"counter":         {[]string{"load 41", "INCR KEY"}, "$42", "$42", "$42", false},
	"hold":            {[]string{"SET KEY " + generation + "v NX EXAT AT"}, "$" + generation + "v", "$" + generation + "v", "$" + generation + "v", true},
	"list":            {[]string{"RPUSH KEY a", "RPUSH KEY " + compressible, "EXPIREAT KEY AT"}, "*[$a $" + compressible + "]", "", "", true},
}

// makeKinds writes one key of each kind.
func makeKinds(s *caller, c *resptest.Conn) {
	for key, kind := range recordKinds {
		for _, step := range kind.steps {
			switch words := strings.Split(step, " "); words[0] {
			case "load":
				s.call(c, "WP.FILL", key, words[1], "TOKEN", string(s.call(c, "WP.LOAD", key, "TOKEN")[1].Text))
			case "absence":
				s.call(c, "WP.FILL", key, "", "TOKEN", string(s.call(c, "WP.LOAD", key, "TOKEN")[1].Text), "ABSENT", "PX", "3600000")
			case "hint":
				s.call(c, "WP.SET", key, "v", "TOKEN", "REV", "7", "ID")
			default:
				s.do(c, strings.NewReplacer("KEY", key, " AT", " "+farHour(0)).Replace(step))
			}
		}
	}
}

// checkKinds makes every kind of read. If rows are reloaded, a read-through call may miss one that it would have been given.
func checkKinds(t *testing.T, carrier string, c *resptest.Conn, reloaded bool) {
	t.Helper()
	s := &caller{t: t, token: "new"}
	s.call(c, "WP.SYNC", "TOKEN", "ALL")
	for _, key := range slices.Sorted(maps.Keys(recordKinds)) {
		kind := recordKinds[key]
		expect := func(want string, words ...string) {
			t.Helper()
			if got := resptest.Text(s.call(c, words...)[0]); got != want {
				t.Errorf("after %s, %q gave %s; want %s", carrier, words, got, want)
			}
		}
		if ttl := s.call(c, "WP.READ", key, "TOKEN", "TTL")[0].Int; ttl > 0 != kind.timed {
			t.Errorf("after %s, the TTL of %s is %d", carrier, key, ttl)
		}
		if kind.row == "" {
			expect(kind.value, "WP.READ", key, "TOKEN", "LRANGE", "0", "-1")
			continue
		}
		if reloaded && strings.HasSuffix(key, "row") {
			kind.row = "_"
		}
		expect(kind.value, "WP.GET", key, "TOKEN")
		expect(kind.row, "WP.ROWS", key, "TOKEN")
		expect(kind.row, "WP.LOAD", key, "TOKEN")
		expect(kind.grouped, "WP.LOAD", key, "TOKEN", "GROUP", "1799515868485097-0000000000000000:")
	}
}

// changeKinds requires that a load replaces whatever a read-through call misses, and a write any key.
func changeKinds(t *testing.T, carrier string, c *resptest.Conn) {
	t.Helper()
	s := &caller{t: t, token: "new"}
	s.call(c, "WP.SYNC", "TOKEN", "ALL")
	for key, kind := range recordKinds {
		if kind.row == "_" {
			s.call(c, "WP.FILL", key, "loaded", "TOKEN", string(s.call(c, "WP.LOAD", key, "TOKEN")[1].Text))
			if got := resptest.Text(s.call(c, "WP.ROWS", key, "TOKEN")[0]); got != "$loaded" {
				t.Errorf("after %s and a load, %s is %s", carrier, key, got)
			}
		}
		s.do(c, "SET "+key+" written")
		if got := resptest.Text(s.call(c, "WP.ROWS", key, "TOKEN")[0]); got != "$written" {
			t.Errorf("after %s and a write, %s is %s", carrier, key, got)
		}
	}
}

func TestEveryKindOfRecordOutlastsEveryCarrier(t *testing.T) {
	t.Parallel()
	start := func() *devtest.Cluster { return devtest.Start(t, devtest.Options{Regions: 1, NoRace: true}) }
	dial := func(cluster *devtest.Cluster) *resptest.Conn { return resptest.Dial(t, cluster.Node("us-east-1").Addr) }
	first := start()
	makeKinds(&caller{t: t, token: "new"}, dial(first))
	checkKinds(t, "nothing", dial(first), false)

	wantOutput(t, "", "restart", "--together", "--dir", first.Dir())
	checkKinds(t, "kept memory", dial(first), false)
	for _, fault := range []string{"restart", "wipe"} {
		for i := range 3 {
			first.Fault(fmt.Sprint(fault, " us-east-", i+1))
			testutil.NoError(t, first.WaitReady(t.Context(), "us-east-1", "us-east-2", "us-east-3"))
		}
		checkKinds(t, "a "+fault+" of each node", dial(first), false)
	}

	file := filepath.Join(t.TempDir(), "backup.jsonl")
	wantOutput(t, "15 exported", "export", "--dir", first.Dir(), file)
	changeKinds(t, "copies", dial(first))
	wantOutput(t, "15 cached", "import", "--overwrite", "--dir", first.Dir(), file)
	s, c := &caller{t: t, token: "new"}, dial(first)
	s.call(c, "WP.SYNC", "TOKEN", "ALL")
	s.do(c, "DEL absence")
	s.do(c, "DEL deleted")
	checkKinds(t, "an import with --overwrite", c, true)

	second := start()
	wantOutput(t, "15 cached", "import", "--dir", second.Dir(), file)
	checkKinds(t, "a restore", dial(second), false)
	changeKinds(t, "a restore", dial(second))
}
