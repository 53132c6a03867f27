package replica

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
	env, shards := &Env{View: nodeview.View{Era: era}}, make([]Replica, 3)
	for r := range env.Roll {
		env.Roll[r] = stamp.Never
	}
	for range 20_000 {
		var left topology.LeftLoss
		for i := range shards {
			s, at := &shards[i], 1+upTo(era-1)
			s.env, s.lossy = env, 1
			s.origins[0].loss = wire.Loss{
				At: at, Recovered: upTo(at), Epoch: uint64(upTo(2)), Destroyed: stamp.Interval{To: upTo(era)},
				Hides: upTo(1) * upTo(at), Until: upTo(1) * upTo(1) * upTo(at),
			}
			left.Merge(s.LeftLoss())
		}
		env.Scopes = &topology.Scopes{Losses: []topology.LeftLoss{left}}
		for range 20 {
			req := wire.Request{Verb: wire.Snapshot, Keys: [][]byte{nil}, Era: upTo(era), Restart: upTo(era)}
			req.TokenCut[0] = 1 + upTo(era)
			req.Cut[0], req.Before[0] = req.TokenCut[0]+upTo(2), upTo(req.TokenCut[0])
			for i := range shards {
				if s := &shards[i]; s.inLoss(&req, 0) && !s.lostInFormerScope(&req) {
					t.Fatalf("%+v lets %+v pass, which %+v refused", left, req, s.origins[0].loss)
				}
			}
		}
	}
}
