package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

func TestEachGivesWhatItsGetsWould(t *testing.T) {
	c := start(t).dial()
	values := map[string]string{"small": "v", "medium": strings.Repeat("m", 2*maxLocalReadBytes), "large": strings.Repeat("l", 2*smallBytes)}
	session := "new"
	for key, value := range values {
		session = string(c.Do("WP.SET", key, value, session, "ID", "*").Text)
	}
	for _, keys := range []string{"small absent small", "medium small", "absent large small", strings.Repeat("small medium absent ", 9)} {
		names := strings.Fields(keys)
		got := c.Do(append(append([]string{"WP.EACH"}, names...), session)...)
		if len(got.Elems) != 1+len(names) {
			t.Fatalf("%s gave %d elements, and the error %v", keys, len(got.Elems), got.Err())
		}
		for i, name := range names {
			if value, has := values[name]; string(got.Elems[1+i].Text) != value || has == (got.Elems[1+i].Kind == resp.Null) {
				t.Errorf("of %s, key %d has %.20q", keys, i, got.Elems[1+i].Text)
			}
		}
	}
	c.Expect("HSET hash field 1", ":1")
	session += "." + string(c.Do("WP.TOKEN").Text)
	for _, first := range []string{"small", "medium", "large"} {
		c.Expect("WP.EACH "+first+" hash "+session, "-WRONGTYPE")
	}
	c.Expect("WP.EACH new", "-ERR wrong number")
}

func TestALongRunOfGetsWithAHotKeyKeepsItsOrder(t *testing.T) {
	c := start(t).dial()
	for _, hot := range []string{"v", strings.Repeat("l", 2*smallBytes)} {
		values := map[string]string{"hot": hot, "fare:0": "455", "fare:5": "470"}
		for key, value := range values {
			c.Do("SET", key, value)
		}
		var keys []string
		var pipeline []byte
		for i := range 60 {
			key := "hot"
			if i%5 == 0 {
				key = fmt.Sprint("fare:", i)
			}
			keys, pipeline = append(keys, key), resp.AppendCommand(pipeline, "GET", key)
		}
		c.Send(string(pipeline))
		for i, key := range keys {
			if got := c.Reply(); got.Err() != nil || string(got.Text) != values[key] {
				t.Fatalf("GET %d, of %s, gave %.20q", i, key, got.Text)
			}
		}
	}
}
