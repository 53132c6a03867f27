package membership

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/control"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestRestartChecksTheBinaryAndSettings(t *testing.T) {
	const name, anyPort = "us-east-4", "127.0.0.1:0"
	r := &rig{T: t, Cluster: devtest.Start(t, devtest.Options{NoRace: true}), binary: devtest.PlainBinary(t), asked: "us-east-3"}
	dir := t.TempDir()
	binary, config, keys := filepath.Join(dir, "waypoint"), filepath.Join(dir, "node.toml"), filepath.Join(dir, "keys")
	r.must(secure.Create(keys))
	good := fmt.Sprintf("name = %q\nregion = %q\nzone = 'a'\ndir = %q\nlisten = %q\n", name, home, filepath.Join(dir, "data"), anyPort)
	write := func(path, text string) { r.must(os.WriteFile(path, []byte(text), 0o700)) }
	write(config, good)
	r.must(exec.Command("cp", r.binary, binary).Run())
	node := exec.Command(binary, "serve", "--config", config, "--peer-listen", anyPort, "--http-listen", anyPort, "--memory-limit", "256MiB", "--join", r.Node(r.asked).Peer)
	r.must(node.Start())
	t.Cleanup(func() { _, _ = node.Process.Kill(), node.Wait() })
	r.run("add", name)
	processes := func() map[string]string {
		var all map[string]string
		r.await("every node answers", func(_ *control.State, present control.Present) bool {
			all = map[string]string{}
			for name, report := range present {
				all[name] = report.Process
			}
			return len(all) == 4
		})
		return all
	}
	before := processes()

	taken, err := net.Listen("tcp", anyPort)
	r.must(err)
	defer taken.Close()
	for want, text := range map[string]string{
		`no setting "evcit"`:    good + "evcit = true",
		"--shards: ":            good + "shards = 0",
		"has no node-keys.json": good + fmt.Sprintf("keys = %q", dir),
		"turned on or off":      good + fmt.Sprintf("keys = %q", keys),
		"in another zone":       strings.Replace(good, "'a'", "'b'", 1),
		"this node's data":      strings.Replace(good, "/data", "/dtaa", 1),
		"beyond loopback":       strings.Replace(good, anyPort, "0.0.0.0:0", 1),
		"already in use":        strings.Replace(good, anyPort, taken.Addr().String(), 1),
		"that is an address of": good + fmt.Sprintf("advertise-peer = %q", r.Node(r.asked).Addr),
	} {
		write(config, text)
		r.refuses(want, "restart")
	}
	write(config, good+"advertise-peer = 'localhost:1'")
	r.refuses("might not find it", "restart", "--together")
	write(config, good)
	r.must(os.Rename(binary, binary+".old"))
	r.refuses("no such file", "restart", name)
	for want, text := range map[string]string{
		"exec format error": "half a download",
		"as Waypoint does":  "#!/bin/sh\n",
		"cannot talk":       fmt.Sprintf("#!/bin/sh\n%s.old \"$@\" | sed 's/protocol\":/&99/g'", binary),
	} {
		write(binary, text)
		r.refuses(want, "restart", name)
	}
	write(binary, fmt.Sprintf("#!/bin/sh\n%s.old \"$@\" | sed 's/protocol\":[0-9]*/protocol\":1/g'", binary))
	r.refuses("cannot open its data", "restart", "--together")
	if after := processes(); fmt.Sprint(after) != fmt.Sprint(before) {
		t.Fatalf("a refused restart changed the processes from %v to %v", before, after)
	}

	// Another protocol is taken if every node changes to it at once.
	write(binary, `#!/usr/bin/env bash
		[[ $* == *--check ]] || exec -a "$0" "$0.old" "$@"
		"$0.old" "$@" | sed 's/protocol":/&99/g'`)
	r.refuses("--together", "restart")
	r.run("restart", "--together")
	for name, process := range processes() {
		if process == before[name] {
			t.Errorf("%s was not restarted", name)
		}
		before[name] = process
	}

	// What runs next is the file that is now at the old name.
	write(binary, fmt.Sprintf("#!/bin/sh\necho \"$*\" >%[1]s.ran\nexec %[1]s.old \"$@\"", binary))
	r.run("restart", name)
	ran, err := os.ReadFile(binary + ".ran")
	if err != nil || strings.Contains(string(ran), "--check") || processes()[name] == before[name] {
		t.Errorf("the new binary last ran with %q, %v", ran, err)
	}
}
