package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestARestoreNamesTheRowsThatDecisionsCameAheadOf(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	c, client := resptest.Dial(t, cluster.Node("us-east-1").Addr), caller{t: t, token: "new"}
	for _, command := range []string{"INCR sold", "INCR seen", "SET seat bob NX", "SADD tags x", "SREM tags x", "SET same ada NX", "SET lock 1 NX EX 600", "SET fare 455", "DEL code"} {
		client.do(c, command)
	}
	client.call(c, "WP.FILL", "tax", "30", "TOKEN", string(client.call(c, "WP.LOAD", "tax", "TOKEN")[1].Text))
	cluster.AwaitVisible(t, client.token)
	out, err := waypoint(t, "import", "--dir", cluster.Dir(), fileOf(t,
		`{"key":"sold","type":"string","value":"1000"}`, `{"key":"seen","kind":"written","value":"7"}`, `{"key":"seat","type":"string","value":"ada"}`,
		`{"key":"tags","value":"y"}`, `{"key":"same","type":"string","value":"ada"}`, `{"key":"fare","kind":"written","value":"399"}`,
		`{"key":"code","kind":"written","value":"4711"}`, `{"key":"tax","kind":"written","value":"35"}`, `{"key":"tax","value":"25"}`,
		`{"key":"joined","kind":"loaded","value":"newer"}`, `{"key":"joined","kind":"written","value":"older"}`,
		`{"key":"lock","type":"string","value":"1","expires_unix_ms":4102444800000}`, `{"exported":12}`))
	for key, lost := range map[string]bool{
		"tax": true, "joined": false, "sold": true, "seen": true, "seat": true, "tags": true, "same": true, "lock": true, "fare": false, "code": false,
	} {
		if err == nil || strings.Contains(out, `differs: "`+key) != lost {
			t.Errorf("%s is lost: %v; the import gave %v:\n%s", key, lost, err, out)
		}
	}
	c.Expect("MGET sold fare code", "*[$1 $455 _]")
}

func TestARestoreNamesARowThatAnIncrementHasEqualled(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	c, client := resptest.Dial(t, cluster.Node("us-east-1").Addr), caller{t: t, token: "new"}
	client.do(c, "INCR sold")
	client.do(c, "INCR seen")
	file := fileOf(t, `{"key":"sold","type":"string","value":"1"}`, `{"key":"seen","value":"1"}`, `{"key":"left","type":"string","value":"1"}`, `{"exported":3}`)
	for run := range 2 { // the second meets the first's own copy
		out, err := waypoint(t, "import", "--dir", cluster.Dir(), file)
		for key, lost := range map[string]bool{"sold": true, "seen": true, "left": false} {
			if err == nil || strings.Contains(out, `differs: "`+key) != lost {
				t.Errorf("%s is lost: %v; run %d gave %v:\n%s", key, lost, run, err, out)
			}
		}
		cluster.Home("resume")
		client.do(c, "SET left 2 NX") // which changes nothing
	}
}

func TestARestoreNamesTheValuesWhoseLoadsFoundNoRow(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	c, client := resptest.Dial(t, cluster.Node("us-east-1").Addr), caller{t: t, token: "new"}
	for key, options := range map[string][]string{"flag": nil, "sold": nil, "cached": {"PX", "600000"}, "row": nil} {
		ticket := string(client.call(c, "WP.LOAD", key, "TOKEN")[1].Text)
		client.call(c, append([]string{"WP.FILL", key, "", "TOKEN", ticket, "ABSENT"}, options...)...)
	}
	cluster.AwaitVisible(t, client.token)
	out, err := waypoint(t, "import", "--dir", cluster.Dir(), fileOf(t,
		`{"key":"flag","kind":"written","value":"on"}`, `{"key":"sold","type":"string","value":"1000"}`,
		`{"key":"cached","kind":"written","value":"on"}`, `{"key":"row","kind":"loaded","value":"gone"}`, `{"exported":4}`))
	for key, lost := range map[string]bool{"flag": true, "sold": true, "cached": true, "row": false} {
		if err == nil || strings.Contains(out, `differs: "`+key) != lost {
			t.Errorf("%s is lost: %v; the import gave %v:\n%s", key, lost, err, out)
		}
	}
	wantOutput(t, `"exported":0`, "export", "--dir", cluster.Dir())
}

func TestARestoreNamesARowThatADecisionInAnotherRegionMissed(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true, Homed: []string{""}})
	east := resptest.Dial(t, cluster.Node("us-east-1").Addr)
	client, file := caller{t: t, token: "new"}, fileOf(t, `{"key":"sold","value":"1000"}`, `{"key":"fare","value":"399"}`, `{"exported":2}`)
	client.do(east, "INCR sold")
	out, err := waypoint(t, "import", "--dir", cluster.Dir(), "--region", "us-west", file)
	if err == nil || !strings.Contains(out, `differs: "sold"`) || strings.Contains(out, `differs: "fare"`) {
		t.Errorf("the import gave %v:\n%s", err, out)
	}
}

func TestAnImportSaysWhichPrefixNeedsAHome(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoDelay: true, NoRace: true})
	file := fileOf(t, `{"key":"sold:7","type":"string","value":"7"}`, `{"exported":1}`)
	wantFailure(t, `waypoint home set "sold:" us-east`, "import", "--dir", cluster.Dir(), file)
	cluster.Home("set", "sold:", "us-east")
	wantOutput(t, "1 cached", "import", "--dir", cluster.Dir(), file)
}

func TestARestoreOutsideTheHomeDecidesNoKey(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true, Homed: []string{""}})
	west, client := resptest.Dial(t, cluster.Node("us-west-1").Addr), caller{t: t, token: "new"}
	for _, key := range []string{"code", "sold"} {
		client.call(west, "WP.DEL", key, "TOKEN", "ID")
	}
	cluster.AwaitVisible(t, client.token)
	wantOutput(t, "2 cached, 2 skipped", "import", "--dir", cluster.Dir(), "--region", "us-west", fileOf(t,
		`{"key":"code","kind":"written","value":"4711"}`, `{"key":"sold","type":"string","value":"7"}`,
		`{"key":"flag","kind":"written","value":"on"}`, `{"key":"fare","kind":"loaded","value":"399"}`, `{"exported":4}`))
	client.call(west, "WP.SYNC", "TOKEN", "ALL")
	cluster.AwaitVisible(t, client.token)
	west.Expect("WP.EXPORT code sold flag fare", "*[:-2 :-2 :-1 :-1 :0 :0 $written $loaded _ _ $on $399]")
}

func TestARowThatHasExpiredHidesTheRowsThatItBeats(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	c := resptest.Dial(t, cluster.Node("us-east-1").Addr)
	end := []string{`{"exported":6}`}
	var expired, lasting []string
	for i, kinds := range [][2]string{{`"type":"string"`, `"type":"string"`}, {`"type":"string"`, `"kind":"written"`}, {`"kind":"loaded"`, `"type":"string"`}} {
		key := `{"key":"` + "abc"[i:i+1] + `",`
		expired, lasting = append(expired, key+kinds[0]+`,"value":"new","expires_unix_ms":1}`), append(lasting, key+kinds[1]+`,"value":"old"}`)
	}
	wantOutput(t, "0 cached", "import", "--dir", cluster.Dir(), fileOf(t, slices.Concat(expired, lasting, end)...))
	c.Expect("EXISTS a b c", ":0")
	wantOutput(t, "3 expired", "import", "--overwrite", "--dir", cluster.Dir(), fileOf(t, slices.Concat(lasting, expired, end)...))
	c.Expect("EXISTS a b c", ":0")
}

func TestATypedRowReplacesAnEarlierOneFromOutsideItsHome(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true, Homed: []string{""}})
	var keys, rows []string
	for i := range 40 {
		keys = append(keys, fmt.Sprint("k", i))
		rows = append(rows, fmt.Sprintf(`{"key":"k%d","value":"first",%s}`, i, []string{`"disputed":true`, `"group":"g"`}[i%2]),
			fmt.Sprintf(`{"key":"k%d","value":"last","type":"string"}`, i))
	}
	wantOutput(t, "80 cached", "import", "--overwrite", "--dir", cluster.Dir(), "--region", "us-west", fileOf(t, append(rows, `{"exported":80}`)...))
	c, client := resptest.Dial(t, cluster.Node("us-east-1").Addr), caller{t: t, token: "new"}
	client.call(c, "WP.SYNC", "TOKEN", "ALL")
	for i, value := range client.call(c, slices.Concat([]string{"WP.MGET"}, keys, []string{"TOKEN"})...) {
		if string(value.Text) != "last" {
			t.Errorf("%s is %s", keys[i], resptest.Text(value))
		}
	}

	// The retired region alone could have told that a key of its scope was deleted.
	wantOutput(t, "", "scope", "add", "eu:", "us-west", "--dir", cluster.Dir())
	wantOutput(t, "", "scope", "remove", "eu:", "--dir", cluster.Dir())
	for i := range 3 {
		cluster.Fault(fmt.Sprint("kill us-west-", i+1))
	}
	wantOutput(t, "", "region", "retire", "us-west", "--gone", "--dir", cluster.Dir())
	wantFailure(t, "could bring back old values", "import", "--dir", cluster.Dir(), fileOf(t, `{"key":"eu:ada","value":"erased"}`, `{"exported":1}`))
}

func TestOverwriteGoesOnPastANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	cluster.Fault("cut us-east-2")
	c := resptest.Dial(t, cluster.Node("us-east-2").Addr)
	testutil.Eventually(t, "the node sends its clients away", func() bool { return strings.HasPrefix(resptest.Text(c.Do("SET", "k", "v")), "-MASTERDOWN") })
	var rows []string
	for i := range 100 {
		rows = append(rows, fmt.Sprintf(`{"key":"k%d","value":"v"}`, i))
	}
	wantOutput(t, "100 cached", "import", "--overwrite", "--addr", cluster.Node("us-east-1").HTTP, fileOf(t, append(rows, `{"exported":100}`)...))
}
