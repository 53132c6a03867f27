package membership

import (
	"os"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/control"
)

// Two nodes are restored, the other region knows better, and the third node is dead.
func TestRecoverRestoredNodesWhoseThirdIsDead(t *testing.T) {
	r := start(t, 4, "--sync=always") // so that the copies look whole
	restored := []string{"us-east-2", "us-east-3"}
	kill := func() {
		for _, name := range restored {
			r.Fault("kill " + name)
		}
	}
	kill()
	for _, name := range restored {
		r.must(os.CopyFS(r.Node(name).Dir+".backup", os.DirFS(r.Node(name).Dir)))
	}
	for _, name := range restored {
		r.Fault("restart " + name)
	}
	r.await("the region is whole", whole)
	canaries := r.plant()
	r.must(canaries.read(r.Node("us-west-1").Addr, canaries.token))

	kill()
	r.destroy("us-east-1")
	for _, name := range restored {
		dir := r.Node(name).Dir
		r.must(os.RemoveAll(dir))
		r.must(os.Rename(dir+".backup", dir))
		r.Fault("restart " + name)
	}
	r.await("the restored nodes answer", func(_ *control.State, present control.Present) bool {
		return present[restored[0]] != nil && present[restored[1]] != nil
	})
	r.run("recover", home, "--accept-loss")
	r.must(canaries.read(r.Node(restored[0]).Addr, canaries.token))
}

func TestARestartDoesNotRepeatARestore(t *testing.T) {
	r := start(t, 3, "--restored")
	r.run("restart", r.asked)
	log, err := os.ReadFile(r.LogPath(r.asked))
	if times := strings.Count(string(log), "counts as restored"); times != 1 || err != nil {
		t.Errorf("the directory counted as restored %d times, %v", times, err)
	}
}
