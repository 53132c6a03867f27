package upgrade

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

var (
	released = flag.String("released", "", "the waypoint command of a release, for the tests that need it")
	release  = flag.String("release", secondRelease, "which release that is")
	update   = flag.Bool("update", false, "with -released, make that release's fixtures again")
)

const (
	firstRelease  = "4eca8de"
	secondRelease = "cd69611"
	thirdRelease  = "7bc46f7"
	fourthRelease = "6069996"
	fifthRelease  = "2ca5181a"
	sixthRelease  = "a58caa59"
)

const (
	patience     = time.Minute
	expectedFile = "expected.json"
)

// fixture is one way in which a cluster of a release ended.
type fixture struct {
	release string
	name    string
	signal  syscall.Signal
	flags   []string
	// port is the first of its addresses, which its nodes call again when they are opened.
	// No other test uses them; see devtest.Port.
	port int
	// unproven marks journals that cannot show, on another boot, that they are
	// complete. They wait for the operator. Their data must then all be there, but their
	// tokens may get LOST.
	unproven bool
	// inPlace marks journals that are opened as on the machine that wrote them; see adoptWitnesses.
	inPlace bool
}

var fixtures = []fixture{
	{release: firstRelease, name: "stopped", port: 29100, signal: syscall.SIGTERM},
	{release: firstRelease, name: "killed", port: 28200, signal: syscall.SIGKILL, unproven: true},
	{release: firstRelease, name: "killed-synced", port: 30600, signal: syscall.SIGKILL, flags: []string{"--sync=always"}},
	{release: secondRelease, name: "stopped", port: 31600, signal: syscall.SIGTERM},
	{release: secondRelease, name: "killed-synced", port: 31100, signal: syscall.SIGKILL, flags: []string{"--sync=always"}},
	{release: thirdRelease, name: "stopped", port: 32100, signal: syscall.SIGTERM},
	{release: thirdRelease, name: "killed", port: 28700, signal: syscall.SIGKILL, inPlace: true},
	{release: fourthRelease, name: "stopped", port: 32200, signal: syscall.SIGTERM},
	{release: fourthRelease, name: "killed", port: 28800, signal: syscall.SIGKILL, inPlace: true},
	{release: fifthRelease, name: "stopped", port: 29700, signal: syscall.SIGTERM},
	{release: fifthRelease, name: "killed", port: 29800, signal: syscall.SIGKILL, inPlace: true},
	{release: secondRelease, name: kindsName, port: 29300, signal: syscall.SIGTERM},
	{release: thirdRelease, name: kindsName, port: 29400, signal: syscall.SIGTERM},
	{release: fourthRelease, name: kindsName, port: 29500, signal: syscall.SIGTERM},
	{release: fifthRelease, name: kindsName, port: 29600, signal: syscall.SIGTERM},
	{release: sixthRelease, name: "stopped", port: 29900, signal: syscall.SIGTERM},
	{release: sixthRelease, name: "killed", port: 30000, signal: syscall.SIGKILL, inPlace: true},
	{release: sixthRelease, name: kindsName, port: 30100, signal: syscall.SIGTERM},
}

func (f fixture) path() string { return filepath.Join("testdata", f.release, f.name+".zip") }

// expectation is what one key must hold.
type expectation struct {
	Key   string
	Value []byte // nil for a miss
	// Expires is in Unix milliseconds of cluster time; zero means never.
	Expires int64
	// Token is that of the session that last wrote the key.
	Token string
	// Row says what a read-through call gets. If it is empty, that is not checked.
	Row rowState `json:",omitempty"`
	// Read, unless empty, is the command that reads a decided value. Value is then the text of its reply.
	Read string `json:",omitempty"`
}

func TestMakeFixtures(t *testing.T) {
	if *released == "" || !*update {
		t.Skip("runs with -released and -update")
	}
	for _, f := range fixtures {
		if f.release != *release {
			continue
		}
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			dir := f.make(t, inContainer(t, *released))
			out, err := os.Create(f.path())
			testutil.NoError(t, err)
			archive := zip.NewWriter(out)
			testutil.NoError(t, archive.AddFS(os.DirFS(dir)))
			testutil.NoError(t, archive.Close())
			testutil.NoError(t, out.Close())
		})
	}
}

// make tells the story to a dev cluster of the given binary, ends it, and returns
// its directory.
func (f fixture) make(t *testing.T, binary string) string {
	dir := t.TempDir()
	regions := "--regions=2"
	if f.release == secondRelease && f.name != kindsName {
		regions = "--regions=3"
	}
	args := []string{"dev", "--dir", dir, regions, "--shards=4", "--no-delay", fmt.Sprint("--port=", f.port), "--"}
	supervisor := exec.CommandContext(t.Context(), binary, append(args, f.flags...)...)
	supervisor.Stderr = t.Output()
	testutil.NoError(t, supervisor.Start())
	var file *clusterfile.File
	testutil.Eventually(t, "the cluster serves", func() bool {
		file, _ = clusterfile.Read(filepath.Join(dir, clusterfile.Name)) // it appears once all nodes serve
		return file != nil
	})
	s := &story{t: t, binary: binary, dir: dir, file: file}
	if f.name == kindsName {
		s.tellKinds(f.release)
	} else {
		s.tell(f.release)
	}
	if f.signal == syscall.SIGKILL {
		for _, n := range s.file.Nodes {
			testutil.NoError(t, syscall.Kill(n.PID, f.signal))
		}
	}
	testutil.NoError(t, supervisor.Process.Signal(syscall.SIGTERM))
	testutil.NoError(t, supervisor.Wait())

	s.trimPlan()
	expected, err := json.Marshal(s.expected)
	testutil.NoError(t, err)
	testutil.NoError(t, os.WriteFile(filepath.Join(dir, expectedFile), expected, 0o600))
	for _, name := range []string{"logs", "faults.log", "conditions", "lock"} {
		testutil.NoError(t, os.RemoveAll(filepath.Join(dir, name)))
	}
	return dir
}

// inContainer returns a command that runs binary with shared memory of its own, as in
// a container. The release then keeps its whole journal in the directory. It needs root.
func inContainer(t *testing.T, binary string) string {
	t.Helper()
	const unshare = "unshare --mount --ipc"
	script := fmt.Sprintf("#!/bin/sh\nexec %s sh -c 'mount -t tmpfs tmpfs /dev/shm && exec \"$@\"' sh %q \"$@\"\n", unshare, binary)
	path := filepath.Join(t.TempDir(), "waypoint")
	// A process that forked while the script was open for writing would keep it from running.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	testutil.NoError(t, os.WriteFile(path, []byte(script), 0o700))
	return path
}

// conn is a connection to one node.
type conn struct {
	t    *testing.T
	node string
	raw  *rawresp.Conn
}

func dial(t *testing.T, n clusterfile.Node) conn {
	t.Helper()
	raw, err := new(rawresp.Pool).Dial(n.Addr, patience)
	testutil.NoError(t, err)
	t.Cleanup(func() { raw.Close() })
	return conn{t, n.Name, raw}
}

// try sends a command again while it gets TRYAGAIN, TIMEOUT or BUSY.
func (c conn) try(words ...string) (reply resp.Value) {
	c.t.Helper()
	testutil.Eventually(c.t, fmt.Sprintf("%s answers %.60q", c.node, words), func() bool {
		var err error
		reply, err = c.raw.Do(patience, words...)
		testutil.NoError(c.t, err)
		return !refusedWith(reply, "TRYAGAIN") && !refusedWith(reply, "TIMEOUT") && !refusedWith(reply, "BUSY")
	})
	return reply
}

// do is try for a command that must succeed.
func (c conn) do(words ...string) resp.Value {
	c.t.Helper()
	reply := c.try(words...)
	if err := reply.Err(); err != nil {
		c.t.Fatalf("%s: %.60q: %v", c.node, words, err)
	}
	return reply
}

func refusedWith(reply resp.Value, prefix string) bool {
	return reply.Kind == resp.Error && bytes.HasPrefix(reply.Text, []byte(prefix))
}
