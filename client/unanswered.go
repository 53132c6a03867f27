package client

import (
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// aboveToken is how far servers put a write's version above its token's time, if its ID is older.
const aboveToken = 2

// passWrite moves the session's time to the version of a write that has failed, as a reply would have.
// The write may yet land, and must then lose to the session's later writes, in any service.
func (b *batch) passWrite(err error) {
	cmd := &b.calls[0] // a write is alone in its batch
	if cmd.idAt == 0 || !cmd.mayLand || deniesWrite(err) {
		return
	}
	own := b.client.markedCluster()
	passed := token.Token{Cluster: own, Era: token.NoEra, Now: cmd.id.time}
	for part := range strings.SplitSeq(b.token, ".") {
		sent, err := token.Parse([]byte(part))
		if err == nil && sent.Cluster != 0 && (!b.client.opts.SeveralClusters || sent.Cluster == own) {
			passed.Merge(&token.Token{Cluster: sent.Cluster, Era: sent.Era, Now: sent.Now + aboveToken})
		}
	}
	_ = b.session.Merge(passed.String()) // a session with too many clusters is refused, so its write cannot land
}
