package devtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
)

// Python is an interpreter that has the Python client, installed from its wheel
// outside the checkout.
type Python struct{ interpreter, site string }

// InstallPython builds and installs the wheel for the interpreter that
// TEST_PYTHON names, which needs the packages that .ci/run lists. Without that
// variable it skips the test, unless CI is "true".
func InstallPython(t testing.TB) Python {
	t.Helper()
	p := Python{interpreter: os.Getenv("TEST_PYTHON"), site: t.TempDir()}
	if p.interpreter == "" && os.Getenv("CI") == "true" {
		t.Fatal("TEST_PYTHON is not set")
	} else if p.interpreter == "" {
		t.Skip("TEST_PYTHON is not set")
	}
	_, here, _, _ := runtime.Caller(0)
	source, wheels := filepath.Join(filepath.Dir(here), "../../../../clients/python"), t.TempDir()
	for _, args := range [][]string{
		{"-m", "pip", "wheel", "--no-index", "--no-deps", "--no-build-isolation", "--wheel-dir", wheels, source},
		{"-m", "pip", "install", "--no-index", "--no-deps", "--find-links", wheels, "--target", p.site, "waypoint-cache"},
	} {
		if out, err := p.Command(args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	return p
}

// Command runs the interpreter.
func (p Python) Command(args ...string) *exec.Cmd {
	cmd := exec.Command(p.interpreter, args...)
	cmd.Env = append(os.Environ(), "PYTHONPATH="+p.site, "PYTHONDONTWRITEBYTECODE=1")
	return cmd
}
