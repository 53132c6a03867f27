package control

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/go-hclog"
)

func TestRaftsLogIsPassedOnWithoutItsRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		log := newRaftLog(slog.New(slog.NewTextHandler(&out, nil)))
		log.Info("entering follower state")
		log.Warn("starting election", "servers", hclog.Fmt("%+v", []int{1, 2}))
		for range 90 {
			log.Error("failed to heartbeat", "peer", "b")
			time.Sleep(time.Second)
		}
		const want = `level=INFO msg="raft: starting election" servers="[1 2]"
level=WARN msg="raft: failed to heartbeat" peer=b
level=WARN msg="raft: failed to heartbeat" peer=b
`
		if regexp.MustCompile(`time=\S+ `).ReplaceAllString(out.String(), "") != want {
			t.Errorf("the log is:\n%s", &out)
		}
	})
}
