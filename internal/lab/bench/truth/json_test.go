package truth

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestJSONValues(t *testing.T) {
	const mean, count = 1500, 2000
	rng, want, total := rand.New(rand.NewPCG(1, 2)), Value{Run: 7, Step: 3, Past: Past{{1, 3}}}, 0
	for range count {
		size := DrawSize(rng, mean)
		b := want.EncodeJSON(nil, "fare", size, rng.Uint64())
		if got, ok := Decode(nil, "fare", b); !ok || !reflect.DeepEqual(got, want) || !json.Valid(b) {
			t.Fatalf("%s: got %v, %v", b, got, ok)
		}
		total += len(b) - size
		_, misplaced := Decode(nil, "cart", b)
		_, cut := Decode(nil, "fare", b[:rng.IntN(len(b))])
		b[rng.IntN(len(b))] ^= 1
		if _, damaged := Decode(nil, "fare", b); misplaced || cut || damaged {
			t.Fatalf("%s: took another key's %v, a cut one %v, a damaged one %v", b, misplaced, cut, damaged)
		}
	}
	if off := total / count; off < -mean/30 || off > mean/30 {
		t.Errorf("documents are %d B off their size on average", off)
	}
}
