package token

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestSheddingHidesNothingThatNoServerHasSeen(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	some := func() string {
		numbers := random.Perm(restarts)[:1+random.IntN(3)]
		slices.Sort(numbers)
		part := livedThrough(random, 1+random.IntN(6), numbers...)
		return part.String()
	}
	shed := 0
	for i := range 2000 {
		sent, meanwhile := mergeInSet(some()+"."+some()), some()
		reply := mergeInSet(sent + "." + some())
		if i%2 == 0 { // the callee has asked a server
			judged := testutil.Must(Parse([]byte(reply)))
			reply = judged.String()
		}
		var all Set
		for _, part := range partsOf(sent + "." + meanwhile + "." + reply) {
			testutil.NoError(t, all.Add(&part))
		}
		shed += len(all.remnants)
		testutil.NoError(t, all.Shed(sent, reply))
		shed -= len(all.remnants)
		for n := range restarts {
			name, reached := restartName(n), restartName(n)+stamp.Second/2
			if n == 0 {
				name = 0
			}
			unseen := claims(meanwhile, name, reached) && !claims(sent, name, reached)
			if (unseen || claims(reply, name, reached)) && !claims(string(all.Append(nil)), name, reached) {
				t.Fatalf("sent %s, merged %s and got %s: a loss after restart %d is hidden", sent, meanwhile, reply, n)
			}
		}
	}
	if shed < 500 {
		t.Errorf("only %d remnants were shed", shed)
	}
}
