package upgrade

import (
	"archive/zip"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// After the upgrade, servers give tokens of a format that the released client does not know.
func TestAProgramBuiltWithTheReleasedClientKeepsWorking(t *testing.T) {
	// It runs alone: another copy of its cluster could be found at the archive's old addresses.
	source, dir := t.TempDir(), t.TempDir()
	run(t, "../..", "git", "archive", "--output", filepath.Join(source, "release.zip"), firstRelease)
	unzip(t, filepath.Join(source, "release.zip"), source)
	program, err := os.ReadFile("testdata/program.go")
	testutil.NoError(t, err)
	testutil.NoError(t, os.WriteFile(filepath.Join(source, "program.go"), program, 0o600))
	run(t, source, "go", "build", "-o", "program", "program.go")

	unzip(t, fixtures[0].path(), dir)
	file := start(t, devtest.Binary(t), dir).File()
	given, err := token.Parse([]byte(set(dial(t, file.Nodes[0]), "probe", "1", token.New)))
	if testutil.NoError(t, err); given.Restart == 0 {
		t.Fatal("the servers give tokens of the released format")
	}
	run(t, source, "./program", file.Addrs("us-east")...)
}

func unzip(t *testing.T, path, dir string) {
	t.Helper()
	archive, err := zip.OpenReader(path)
	testutil.NoError(t, err)
	defer archive.Close()
	testutil.NoError(t, os.CopyFS(dir, archive))
}

func run(t *testing.T, dir, name string, args ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, args...)
	command.Dir, command.Stdout, command.Stderr = dir, t.Output(), t.Output()
	testutil.NoError(t, command.Run())
}
