package membership

import (
	"context"
	"fmt"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// canaries are keys written once, before a story, to every shard. Bench rewrites
// its keys, which could hide a replica that was copied short.
type canaries struct {
	*rig
	token string
}

const canaryCount = 300

func canaryKey(i int) string { return fmt.Sprint("canary:", i) }

func (r *rig) plant() canaries {
	r.Helper()
	session, cache := client.NewSession(), r.Client(r.asked)
	for i := range canaryCount {
		r.must(cache.Set(client.WithSession(r.Context(), session), canaryKey(i), []byte(canaryKey(i)), 0))
	}
	return canaries{r, session.Export()}
}

// read returns the first error, or says which canary is missing.
func (c canaries) read(addr, token string) error {
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	cache, err := client.Dial(ctx, client.Options{Addrs: []string{addr}, Timeout: time.Minute})
	if err != nil {
		return err
	}
	defer cache.Close()
	session := client.NewSession()
	if err := session.Merge(token); err != nil {
		return err
	}
	for i := range canaryCount {
		if value, _, err := cache.Get(client.WithSession(ctx, session), canaryKey(i)); err != nil {
			return err
		} else if string(value) != canaryKey(i) {
			return fmt.Errorf("%s holds %q", canaryKey(i), value)
		}
	}
	return nil
}

// check reads the canaries through every running node of a region.
func (c canaries) check(region string) {
	c.Helper()
	_, present := c.survey(region)
	for name, n := range present {
		if err := c.read(n.Addr, c.token); err != nil {
			c.Errorf("through %s: %v", name, err)
		}
	}
}
