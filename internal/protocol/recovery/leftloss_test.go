package recovery

import (
	"math/rand/v2"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestAPrefixRefusesEverySessionThatItsFormerShardsDid(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	upTo := func(n stamp.Time) stamp.Time { return stamp.Time(dice.Int64N(int64(n) + 1)) }
	const era = 8
	view, shards := &nodeview.View{Era: era}, make([]*Gate, 3)
	for r := range view.Roll {
		view.Roll[r] = stamp.Never
	}
	for range 20_000 {
		var left topology.LeftLoss
		for i := range shards {
			g, at := newGate(view), 1+upTo(era-1)
			shards[i], g.lossy = g, 1
			g.latest[0] = wire.Loss{
				At: at, Recovered: upTo(at), Epoch: uint64(upTo(2)), Destroyed: stamp.Interval{To: upTo(era)},
				Hides: upTo(1) * upTo(at), Until: upTo(1) * upTo(1) * upTo(at),
			}
			left.Merge(g.LeftLoss())
		}
		view.Scopes = &topology.Scopes{Losses: []topology.LeftLoss{left}}
		for range 20 {
			req := wire.Request{Verb: wire.Snapshot, Keys: [][]byte{nil}, Era: upTo(era), Restart: upTo(era)}
			req.Read.TokenCut[0] = 1 + upTo(era)
			req.Cut[0], req.Before[0] = req.Read.TokenCut[0]+upTo(2), upTo(req.Read.TokenCut[0])
			for i := range shards {
				if g := shards[i]; g.inLoss(&req, 0) && !lostInFormerScope(g.view, &req) {
					t.Fatalf("%+v lets %+v pass, which %+v refused", left, req, g.Loss(0))
				}
			}
		}
	}
}
