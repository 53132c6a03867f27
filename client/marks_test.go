package client_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

func TestAStreamHasTheMarkOfARestartedRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, mark := newRegion(t), token.Mark{Cluster: 7, Regions: 1}
		answerPins := func(reply []byte) {
			f.answerWith(func(r request) string { return map[string]string{"WP.PIN": string(reply)}[r.words[0]] })
		}
		answerPins(resp.AppendBulk(nil, mark.String()))
		f.dial(t, client.Options{})
		answerPins(resp.AppendError(nil, "TRYAGAIN starting"))
		f.kill("n0:1")
		f.with(func() { clear(f.dead) })
		time.Sleep(3 * time.Second)
		mark.Era = 1
		answerPins(resp.AppendBulk(nil, mark.String()))
		time.Sleep(1500 * time.Millisecond)
		if header := client.NewSession().Stream().Open(); !strings.HasSuffix(header, mark.String()) {
			t.Errorf("got %s, want the mark %s", header, mark)
		}
	})
}
