package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func writeHosts(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// TestFleet has three addresses on loopback stand for three hosts.
func TestFleet(t *testing.T) {
	subnet := fmt.Sprintf("127.%d.%d.", 1+os.Getpid()/256%250, os.Getpid()%256)
	probe, err := net.Listen("tcp", subnet+"1:0")
	if err != nil {
		t.Skipf("this system has only one loopback address: %v", err)
	}
	probe.Close()
	hosts := writeHosts(t, fmt.Sprintf("# comment\r\n%[1]s1 east\r\n%[1]s2 east\n%[1]s3 east 1\n", subnet))
	keys, dirs, port := filepath.Join(t.TempDir(), "keys"), []string{t.TempDir(), t.TempDir(), t.TempDir()}, strconv.Itoa(devtest.Port(t))
	wantOutput(t, "", "keys", keys)
	everywhere := func(words string) {
		t.Helper()
		for _, dir := range dirs {
			wantOutput(t, "", append([]string{"fleet"}, append(strings.Fields(words), "--dir", dir)...)...)
		}
	}
	status := func(want string) {
		t.Helper()
		testutil.Eventually(t, "status says "+want, func() bool {
			out, _ := waypoint(t, "status", "--keys", keys, "--cluster", filepath.Join(dirs[0], "cluster.json"))
			return strings.Contains(out, want)
		})
	}
	defer everywhere("kill")
	for i, dir := range dirs {
		wantOutput(t, "start: east-", "fleet", "start", "--hosts", hosts, "--index", strconv.Itoa(i), "--nodes", "2", "--dir", dir, "--keys", keys, "--port", port)
	}
	everywhere("wait")
	status("5 of 5 nodes ready")
	wantFailure(t, "401", "status", "--keys", withWrongPassword(t, keys), "--addr", subnet+"1:"+plus(port, 2))

	everywhere("pause east-3")
	status("no answer from east-3: paused")
	everywhere("resume")
	wantOutput(t, "stutter: east-3", "fleet", "stutter", "east-3", "--for", "120ms", "--dir", dirs[1])
	wantOutput(t, "slow: east-3", "fleet", "slow", "east-3", "--for", "20ms", "--dir", dirs[1])
	status("5 of 5 nodes ready")
	takeRandomTurns(t, dirs)
	wantFailure(t, "needs the --start", "fleet", "pause", "--random", "--for", "1s", "--dir", dirs[0])
	everywhere("stop " + subnet + "2")
	status("no answer from east-3, east-4: down")
	wantFailure(t, "is down", "fleet", "wait", "--dir", dirs[1])
	squatter, err := net.Listen("tcp", subnet+"2:"+plus(port, 6))
	if err != nil {
		t.Fatal(err)
	}
	everywhere("restart east-3 east-4")
	testutil.Eventually(t, "a relay whose port is taken is reported", func() bool {
		out, _ := waypoint(t, "fleet", "wait", "--dir", dirs[1])
		return strings.Contains(out, "the relay is down")
	})
	squatter.Close()
	everywhere("restart east-3")
	everywhere("wait")
	marker := filepath.Join(dirs[2], "east-5", "marker")
	if err := os.WriteFile(marker, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	everywhere("wipe east-5")
	if _, err := os.Stat(marker); err == nil {
		t.Error("a wipe left the disk as it was")
	}
	status("healthy")
	wantFailure(t, "is no node", "fleet", "kill", "east-9", "--dir", dirs[0])
	wantFailure(t, "another list", "fleet", "start", "--hosts", hosts, "--index", "1", "--dir", dirs[0])
}

// takeRandomTurns wants each of five nodes paused once, by one host, in its turn.
func takeRandomTurns(t *testing.T, dirs []string) {
	start, outputs := time.Now().Unix()+3, make([]string, len(dirs))
	var hosts sync.WaitGroup
	for i, dir := range dirs {
		hosts.Go(func() {
			outputs[i], _ = waypoint(t, strings.Fields(fmt.Sprintf("fleet pause --random --every 300ms --for 50ms --during 1500ms --seed 7 --start %d --dir %s", start, dir))...)
		})
	}
	hosts.Wait()
	out := strings.Join(outputs, "")
	for n := 1; n <= 5; n++ {
		if strings.Count(out, fmt.Sprintf("pause: east-%d ", n)) != 1 || strings.Count(out, fmt.Sprintf("resume: east-%d ", n)) != 1 {
			t.Errorf("east-%d did not have one turn:\n%s", n, out)
		}
	}
	for line := range strings.Lines(out) {
		if at, err := time.Parse(time.RFC3339Nano, strings.Fields(line)[0]); err != nil || at.Unix() < start {
			t.Errorf("acted before --start: %s", line)
		}
	}
}

func plus(port string, n int) string {
	first, _ := strconv.Atoi(port)
	return strconv.Itoa(first + n)
}

func withWrongPassword(t *testing.T, keys string) string {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(keys)); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, "client-password"), []byte("wrong"), 0o600); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestFleetRefusesBadLists(t *testing.T) {
	for text, want := range map[string]string{
		"":                                     "the list has 0 hosts",
		"127.0.0.1":                            "line 1",
		"127.0.0.1 east many":                  "line 1",
		"127.0.0.1 east\n127.0.0.1 east":       "line 2 lists 127.0.0.1 again",
		"127.0.0.1 east 5\n127.0.0.2 east 5\n": "east has 2 hosts",
	} {
		wantFailure(t, want, "fleet", "start", "--hosts", writeHosts(t, text), "--index", "0", "--dir", t.TempDir())
	}
}
