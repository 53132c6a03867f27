package main

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestLossIsExplained(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devtest.Options{NoDelay: true, Regions: 2})
	east := c.Client("us-east-1")
	old, session := newSession(t)
	testutil.NoError(t, east.Set(old, "fare", []byte("420"), 0))
	testutil.Eventually(t, "both regions have the write", func() bool {
		out, _ := waypoint(t, "token", "--dir", c.Dir(), session.Export())
		return strings.Count(out, "covered by every server") == 2
	})
	west := c.Client("us-west-1")
	c.Fault("cut us-west")
	testutil.NoError(t, west.Set(old, "fare", []byte("399"), 0))
	for _, action := range []string{"kill", "wipe"} {
		for _, node := range []string{"us-west-1", "us-west-2", "us-west-3"} {
			c.Fault(action + " " + node)
		}
	}
	c.Fault("heal")
	testutil.Eventually(t, "the region is recovered", func() bool {
		_, err := waypoint(t, "recover", "--dir", c.Dir(), "us-west", "--accept-loss")
		return err == nil
	})

	const date = `20\d\d-\d\d-\d\dT[\d:]+Z`
	const cause = ` at ` + date + ` lost any writes made in us-west after ` + date
	var err error
	testutil.Eventually(t, "the session gets LOST", func() bool {
		_, _, err = east.Get(old, "fare")
		return errors.Is(err, client.ErrLost)
	})
	if !regexp.MustCompile(`shard \d+` + cause).MatchString(err.Error()) {
		t.Errorf("the error is %q", err)
	}
	says := func(pattern string, args ...string) func() bool {
		return func() bool {
			out, _ := waypoint(t, append(args, "--dir", c.Dir())...)
			return regexp.MustCompile(pattern).MatchString(out)
		}
	}
	testutil.Eventually(t, "status has the loss", says(`Data loss: shards [-\d, ]+`+cause, "status"))
	testutil.Eventually(t, "the token is said to get LOST", says(`gets LOST.*\n  shards [-\d, ]+`+cause, "token", session.Export()))
	testutil.Eventually(t, "the log has the loss", func() bool {
		return regexp.MustCompile(`level=WARN .*` + cause).Match(testutil.Must(os.ReadFile(c.LogPath("us-east-1"))))
	})
	testutil.Eventually(t, "a new session's token is said to be sound", func() bool {
		fresh, session := newSession(t)
		return east.Set(fresh, "fare", []byte("455"), 0) == nil && says("covered by every server", "token", session.Export())()
	})
}
