package faults

import (
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// once sends a command over a connection of its own, outside the record, and returns
// the reply's text or that of its last element, and its error prefix.
func (r *rig) once(n node, words ...string) (text, refusal string) {
	r.t.Helper()
	var pool rawresp.Pool
	c, err := pool.Take(n.Addr, patience)
	r.must(err)
	defer c.Close()
	reply, err := c.Do(patience, words...)
	r.must(err)
	if last := len(reply.Elems) - 1; last >= 0 {
		return string(reply.Elems[last].Text), ""
	}
	return string(reply.Text), outcome(reply, nil)
}

func TestAForgedTokenHarmsNoOtherSession(t *testing.T) {
	r := start(t, 2, 3)
	east := r.nodesIn("us-east")
	r.fault("cut", "us-west")
	const lead = 290 * stamp.Millisecond
	for name, alter := range map[string]func(*token.Token){
		"a region that does not exist": func(t *token.Token) { t.Cut[5] = t.Now },
		"a region that is cut off":     func(t *token.Token) { t.Cut[1] = t.Now },
		"a time to come":               func(t *token.Token) { t.Now += lead; t.Cut[0] = t.Now },
	} {
		key := r.unique("victim:")
		r.once(east[0], "WP.GET", key, r.forge(alter))
		r.once(east[0], "WP.SET", key, "forged", r.forge(alter), "ID", "*")
		for _, n := range east {
			c, err := r.pool.Take(n.Addr, patience)
			r.must(err)
			for _, words := range [][]string{{"GET", key}, {"GET", "other"}, {"SET", key, "honest"}} {
				if reply, err := c.Do(patience, words...); outcome(reply, err) != "" {
					t.Errorf("after a token for %s, %v at %s gave %s %v", name, words, n.Name, reply.Text, err)
				}
			}
			c.Close()
			text, _ := r.once(n, "WP.SET", key+":own", "honest", "new", "ID", "*")
			honest, err := token.Parse([]byte(text))
			r.must(err)
			if ahead := honest.Now.Duration() - time.Duration(r.clusterTime(n).UnixNano()); ahead > 50*time.Millisecond {
				t.Errorf("after a token for %s, an honest one from %s leads the clock by %v", name, n.Name, ahead)
			}
		}
	}
}
