package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// parse reads operations, one after another in time, such as "a set x=1; b get
// x=1 y=". The first word names the session, and "a+b" joins two. A session in
// capitals is plain, one that begins with w is in the west, and "try" is a set
// that was never acknowledged.
func parse(script string) (ops []Op) {
	last := map[string]int{}
	for i, line := range strings.Split(script, ";") {
		words := strings.Fields(line)
		op := Op{
			Kind: map[string]Kind{"set": Set, "try": Set, "del": Delete}[words[1]], Acknowledged: words[1] != "try",
			Plain: words[0] == strings.ToUpper(words[0]), Region: "east", Began: time.Duration(2 * i), Ended: time.Duration(2*i + 1),
		}
		if words[0][0] == 'w' {
			op.Region = "west"
		}
		for session := range strings.SplitSeq(words[0], "+") {
			if parent, ok := last[session]; ok {
				op.After = append(op.After, parent)
			}
			last[session] = i
		}
		for _, pair := range words[2:] {
			key, value, _ := strings.Cut(pair, "=")
			op.Keys, op.Values = append(op.Keys, key), append(op.Values, value)
		}
		ops = append(ops, op)
	}
	return ops
}

func TestScripts(t *testing.T) {
	for script, want := range map[string]Fault{
		"a set x=1; a set x=2; b get x=; b get x=1; b get x=2":         "",
		"a set x=1; b set x=2; a get x=2; b get x=2":                   "",
		"a set x=1; b del x; a get x=":                                 "",
		"a set x=1; a try x=2; a get x=1; a get x=2":                   "",
		"a set x=1; a set y=1; b get x=1 y=":                           "",
		"w set x=1; P get x=":                                          "",
		"w set y=1; a get y=1; a set x=1; P get x=":                    "",
		"a try x=1; P get x=":                                          "",
		"a get x=1":                                                    Invented,
		"a get x=1; b set x=1":                                         Invented,
		"a set y=1; a get x=1":                                         Invented,
		"a set x=1; a set x=2; a get x=1":                              Stale,
		"a set x=1; a set x=2; b get x=2; b get x=1":                   Stale,
		"a set x=1; a try x=2; b get x=2; b get x=1":                   Stale,
		"a set x=1; a set x=2; b set y=1; a+b get x=1":                 Stale,
		"a set x=1; a set x=2; a set y=1; b get y=1; b get x=1":        Stale,
		"a set x=1; a get x=":                                          FalseMiss,
		"a set x=1; b get x=1; b set y=1; c get y=1; c get x=":         FalseMiss,
		"a del x; a set x=1; a get x=":                                 FalseMiss,
		"a set x=1; a get x=; b del x":                                 FalseMiss,
		"a set x=1; b get x=1; a set y=1; a del x; b get x=; b get y=": FalseMiss,
		"a set x=1; a del x; a get x=1":                                Resurrected,
		"a set x=1; a del x; b get x=1; b get x=; b get x=1":           Resurrected,
		"a set x=1; a set x=2; a set y=1; b get x=1 y=1":               Torn,
		"a set x=1; a set y=1; b get x= y=1":                           Torn,
		"a set x=1; P get x=":                                          NotFresh,
		"a set x=1; a set x=2; P get x=1":                              NotFresh,
		"a set x=1; a del x; P get x=1":                                NotFresh,
		"a set x=1; P set x=2; Q get x=1":                              Disordered,
		"a set x=1; b set x=2; a get x=2; b get x=1":                   Disordered,
		"a set x=1; b set x=2; c get x=1; c get x=2; c get x=1":        Disordered,
	} {
		var got Fault
		found := Check(parse(script))
		if len(found) > 0 {
			got = found[0].Fault
		}
		if got != want {
			t.Errorf("%s: got %v, want %q", script, found, want)
		}
	}
}

// lagging plays sessions against replicas that each hold some prefix of one log.
// If honest, a replica first catches up with what the session has seen.
func lagging(seed uint64, honest bool) []Op {
	dice := rand.New(rand.NewPCG(seed, 0))
	var log [][2]string
	var script []string
	var applied [3]int
	var seen [5]int
	for n := range 400 {
		s, replica, key := dice.IntN(len(seen)), dice.IntN(len(applied)), fmt.Sprint("k", dice.IntN(4))
		if applied[replica] += dice.IntN(2); honest {
			applied[replica] = max(applied[replica], seen[s])
		}
		applied[replica] = min(applied[replica], len(log))
		verb, value := "set", fmt.Sprint(n)
		switch dice.IntN(8) {
		case 0:
			verb, value = "del", Miss
			fallthrough
		case 1, 2:
			log = append(log, [2]string{key, value})
			seen[s] = len(log)
		default:
			verb, value, seen[s] = "get", Miss, max(seen[s], applied[replica])
			for _, entry := range log[:applied[replica]] {
				if entry[0] == key {
					value = entry[1]
				}
			}
		}
		script = append(script, fmt.Sprintf("s%d %s %s=%s", s, verb, key, value))
	}
	return parse(strings.Join(script, ";"))
}

func TestTellsACausalStoreFromOneThatIgnoresTokens(t *testing.T) {
	for seed := range uint64(50) {
		if found := Check(lagging(seed, true)); len(found) > 0 {
			t.Errorf("seed %d: an honest store is accused of %v", seed, found[0])
		}
		if !slices.ContainsFunc(Check(lagging(seed, false)), func(v Violation) bool { return v.Fault == Stale }) {
			t.Errorf("seed %d: a store that ignores tokens shows no stale read", seed)
		}
	}
}
