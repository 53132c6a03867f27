package faults

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/protocol/replica"
)

// output runs a command, and returns what it printed and whether it succeeded.
func (r *rig) output(args ...string) (string, bool) {
	out, err := exec.CommandContext(r.t.Context(), r.binary, args...).CombinedOutput()
	return string(out), err == nil
}

// endWait requires that every replica of the nodes waits, and that status names the witness and
// the command which ends the wait. It then runs that command.
func (r *rig) endWait(nodes []node, witness string) {
	r.t.Helper()
	for _, n := range nodes {
		r.eventually(n.Name+" awaits witnesses", func() bool {
			held := r.status(n).Replicas
			return len(held) > 0 && !slices.ContainsFunc(held, func(s replica.Status) bool { return s.State != replica.AwaitsWitnesses })
		})
	}
	asked := nodes[0]
	r.eventually("status names "+witness, func() bool {
		status, _ := r.output("status", "--addr", asked.HTTP)
		_, rest, _ := strings.Cut(status, "waits to hear from ")
		return strings.HasPrefix(rest, witness) && strings.Contains(rest, "waypoint recover "+asked.Region+" --accept-loss")
	})
	r.waypoint("recover", "--addr", asked.HTTP, asked.Region, "--accept-loss")
}

// acceptLossInVain requires that a region which has lost writes cannot be recovered while another is silent.
func (r *rig) acceptLossInVain(region []node, silent string) {
	r.t.Helper()
	r.awaitFounder(replica.AwaitsNodes, region)
	out, done := r.output("recover", "--addr", region[0].HTTP, region[0].Region, "--accept-loss")
	if done || !strings.Contains(out, "waypoint region retire "+silent+" --gone") {
		r.t.Fatalf("the recovery was not refused for %s:\n%s", silent, out)
	}
}

// The files are as their processes left them, so only the operator's word can make this a loss.
func TestADeclaredRestoreCountsAsALoss(t *testing.T) {
	t.Parallel()
	r := start(t, 1, 3)
	keys := names("hold", 40)
	values := r.session(r.file.Nodes...).writeAndDepend(keys)
	r.shownEverywhere(keys, values)
	time.Sleep(time.Second) // or a write may depend on the last moments, and older values would go
	r.dev.Stop()
	r.pool.Close()
	r.options.ServeArgs = append(r.options.ServeArgs, "--restored")
	r.startAgain()
	r.eventually("status reports a loss", func() bool {
		status, _ := r.output("status", "--dir", r.dir)
		return strings.Contains(status, "Data loss")
	})
	r.expected = []string{"LOST"} // for a session that begins before its node has heard
	r.shownEverywhere(keys, values)
}
