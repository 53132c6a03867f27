package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestANodeOutlivesItsTerminalAndTheReaderOfItsLogs(t *testing.T) {
	reader, logs, err := os.Pipe()
	testutil.NoError(t, err)
	defer logs.Close()
	testutil.NoError(t, reader.Close())
	port := devtest.Port(t)
	addr := func(i int) string { return fmt.Sprint("127.0.0.1:", port+i) }
	dir := t.TempDir()
	node := exec.CommandContext(t.Context(), devtest.Binary(t), "serve", "--name", "n1", "--region", "us-east", "--zone", "a",
		"--dir", dir, "--listen", addr(0), "--peer-listen", addr(1), "--http-listen", addr(2), "--join", addr(1))
	node.Stderr = logs
	testutil.NoError(t, node.Start())
	testutil.Eventually(t, "the node listens", func() bool {
		files, _ := os.ReadDir(dir) // only this node writes there, whoever has the port
		conn, err := net.Dial("tcp", addr(2))
		return err == nil && conn.Close() == nil && len(files) > 0
	})
	testutil.NoError(t, node.Process.Signal(syscall.SIGHUP))
	testutil.NoError(t, node.Process.Signal(syscall.SIGTERM))
	testutil.NoError(t, node.Wait())
}
