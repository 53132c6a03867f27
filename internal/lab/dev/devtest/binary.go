package devtest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/invariants"
)

var builds = map[bool]func() (string, error){
	false: sync.OnceValues(func() (string, error) { return build(false) }),
	true:  sync.OnceValues(func() (string, error) { return build(true) }),
}

// Binary returns the path of the waypoint command, built from this checkout,
// with the race detector if the test has it.
func Binary(t testing.TB) string {
	t.Helper()
	return binary(t, raceEnabled())
}

// PlainBinary is Binary without the race detector.
func PlainBinary(t testing.TB) string {
	t.Helper()
	return binary(t, false)
}

func binary(t testing.TB, race bool) string {
	t.Helper()
	path, err := builds[race]()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Program returns the path of another program that the test needs. Without it
// the test is skipped, or fails if CI is "true".
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf(".ci/run must install %s: %v", name, err)
	} else if err != nil {
		t.Skipf("%s is not installed", name)
	}
	return path
}

func raceEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// build leaves the command under bin/test in the checkout. The tests of all
// packages share it: the first to take the lock links it, and the go command
// then finds it up to date.
func build(race bool) (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the checkout: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	var tags string
	if invariants.Enabled {
		tags = "invariants"
	}
	dir := filepath.Join(root, "bin", "test", "race-"+strconv.FormatBool(race), tags)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(dir, "waypoint")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-race="+strconv.FormatBool(race), "-tags", tags, "-o", path, "./cmd/waypoint")
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build waypoint: %w\n%s", err, out)
	}
	// The test cache watches what a test lists. Without this it would repeat an
	// old result after a change to code that only the command imports.
	for _, source := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, source), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	return path, nil
}
