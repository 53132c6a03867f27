package membership

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/control/admin"
)

// interruptAdd runs "scope add" until its prefix is fenced.
func (r *rig) interruptAdd(prefix, region string) {
	r.Helper()
	a, err := admin.New([]string{r.Node(r.asked).HTTP}, "", io.Discard)
	r.must(err)
	ctx, interrupt := context.WithCancel(r.Context())
	defer interrupt()
	do := a.Do
	a.Do = func(ctx context.Context, c control.Command) (control.Outcome, error) {
		out, err := do(ctx, c)
		if out.Map().Scopes.Current().Fenced {
			interrupt()
		}
		return out, err
	}
	if a.AddScope(ctx, prefix, []string{region}) == nil {
		r.Fatal("it was not interrupted")
	}
}

func (r *rig) lists(want string) {
	r.Helper()
	if out, err := r.try("scope", "list"); err != nil || !strings.Contains(out, want) {
		r.Fatalf("want a list with %q: %v", want, err)
	}
}

func TestDeclaringScopes(t *testing.T) {
	r := start(t, 3)
	cache, ctx := r.Client("us-east-1"), client.WithSession(t.Context(), client.NewSession())
	set := func(key string) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return cache.Set(ctx, key, []byte("12A"), 0)
	}
	r.must(set("used:1"))
	r.underLoad(8*time.Second, func() {
		r.refuses("has keys that begin", "scope", "add", "bench:", "us-west") // the bookings do not notice
		r.refuses("has keys that begin", "scope", "add", "used:", "us-west")
		r.refuses("no region", "scope", "add", "west:", "mars")
		r.lists("no scopes")

		r.interruptAdd("west:", "us-west")
		r.lists("is being changed")
		if err := set("west:1"); err == nil || errors.Is(err, client.ErrLost) {
			t.Errorf("a write behind the fence got %v", err)
		}
		r.refuses("is being changed", "scope", "add", "other:", "us-west")
		r.run("scope", "remove", "west:")
		r.lists("no scopes")

		r.interruptAdd("west:", "us-west")
		r.run("scope", "add", "west:", "us-west")
		r.run("scope", "add", "empty:", "us-west")
		r.run("scope", "remove", "empty:")
	})
	r.lists("west:  us-west\n")
	r.must(set("west:1"))
	r.refuses("overlaps", "scope", "add", "west:1", "us-east")
	r.refuses("has keys that begin", "scope", "remove", "west:")
	r.refuses("is the last of the scope", "region", "retire", "us-west")
	r.refuses("is the last of the scope", "region", "retire", "us-west", "--gone")

	r.destroy("us-west-1", "us-west-2", "us-west-3")
	r.run("region", "retire", "us-west", "--gone", "--abandon-scopes")
	r.lists("no region that is left")
	r.run("scope", "add", "west:", "us-east")
	ctx = client.WithSession(t.Context(), client.NewSession())
	r.must(set("west:1"))
}

func TestScopedKeysFollowMovesAndOutlastTheRegistrar(t *testing.T) {
	r := start(t, 3)
	r.run("scope", "add", "canary", "us-east,us-west")
	canaries := r.plant()
	added := r.serve(home, 4, 6)
	r.run(append([]string{"add"}, added...)...)
	r.run("drain", "us-east-1", "us-east-2", "us-east-3")
	r.asked = "us-west-3"
	r.destroy("us-east-1", "us-east-2", "us-east-3")
	canaries.check(home)

	r.serve("eu-west", 1, 3)
	r.run("region", "add", "eu-west")
	canaries.check("eu-west")
	r.run("region", "retire", home)
	r.run("scope", "add", "eu:", "eu-west")
	r.lists("canary  us-west\n")
	canaries.check("eu-west")
}
