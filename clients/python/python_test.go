// Package python runs the Python package's own tests, from its wheel, against real clusters.
package python

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestPythonPackage(t *testing.T) {
	python, keys := devtest.InstallPython(t), t.TempDir()
	if err := errors.Join(secure.Create(keys), secure.SetUser(keys, "shop", []string{"cart:", "fare:"}, []string{"cart:"})); err != nil {
		t.Fatal(err)
	}
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true, Homed: []string{""}})
	secured := devtest.Start(t, devtest.Options{Keys: keys, NoRace: true})
	setup, err := json.Marshal(map[string]any{
		"addrs": cluster.File().Addrs("us-east"), "pid": cluster.Node("us-east-1").PID,
		"west": cluster.Node("us-west-1").Addr, "secured": secured.Node("us-east-1").Addr, "keys": keys,
	})
	if err != nil {
		t.Fatal(err)
	}
	tests := python.Command("-m", "pytest", "-q", "-p", "no:cacheprovider")
	tests.Env = append(tests.Env, "WAYPOINT_TEST="+string(setup))
	tests.Stdout, tests.Stderr = t.Output(), t.Output()
	if err := tests.Run(); err != nil {
		t.Fatal(err)
	}
}
