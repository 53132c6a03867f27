//go:build node

// Package node runs the Node.js package's tests against a real cluster and a Go
// service. Run "npm ci" here first.
package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestNodePackage(t *testing.T) {
	// The build is incremental, so it rewrites no file that other tests may be loading.
	run(t, exec.Command("npm", "run", "prepare"))
	cluster := devtest.Start(t, devtest.Options{Regions: 2, Nodes: 3, NoRace: true, Homed: []string{""}})
	cache := cluster.Client("us-west-2")
	service := httptest.NewServer(wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := copyKey(cache, r); err != nil {
			t.Error(err)
			w.WriteHeader(http.StatusInternalServerError)
		}
	})))
	defer service.Close()

	keys := t.TempDir()
	if err := errors.Join(secure.Create(keys), secure.SetUser(keys, "shop", []string{"cart:", "fare:"}, []string{"cart:"})); err != nil {
		t.Fatal(err)
	}
	secured := devtest.Start(t, devtest.Options{Keys: keys, NoRace: true})

	setup, err := json.Marshal(map[string]any{
		"east": cluster.File().Addrs("us-east"), "pid": cluster.Node("us-east-1").PID,
		"west": cluster.Node("us-west-1").Addr, "goService": service.URL,
		"secured": secured.Node("us-east-1").Addr, "keys": keys,
	})
	if err != nil {
		t.Fatal(err)
	}
	sources, err := filepath.Glob("test/*.test.ts")
	if err != nil {
		t.Fatal(err)
	}
	tests := exec.Command("node", "--experimental-websocket", "--test", "--test-timeout=60000", "--test-reporter=spec")
	for _, source := range sources {
		tests.Args = append(tests.Args, "dist/"+strings.TrimSuffix(source, ".ts")+".js")
	}
	tests.Env = append(os.Environ(), "WAYPOINT_TEST="+string(setup))
	run(t, tests)
}

func TestPackageHasItsLicenceAndReadme(t *testing.T) {
	packed, err := exec.Command("npm", "pack", "--dry-run", "--json", "--ignore-scripts").Output()
	for _, name := range []string{"LICENSE", "README.md"} {
		if err != nil || !bytes.Contains(packed, []byte(`"path": "`+name+`"`)) {
			t.Errorf("npm pack leaves out %s (%v)", name, err)
		}
	}
}

// copyKey copies one key to another, or has the service at "via" do it.
func copyKey(cache *client.Client, r *http.Request) error {
	if via := r.FormValue("via"); via != "" {
		request, err := http.NewRequestWithContext(r.Context(), http.MethodPost, via+r.URL.RequestURI(), nil)
		if err != nil {
			return err
		}
		response, err := wphttp.Transport{}.RoundTrip(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	value, _, err := cache.Get(r.Context(), r.FormValue("from"))
	if err != nil {
		return err
	}
	return cache.Set(r.Context(), r.FormValue("to"), value, 0)
}

func run(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	if err := cmd.Run(); err != nil {
		t.Fatalf("%v: %v", cmd.Args, err)
	}
}
