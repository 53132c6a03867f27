package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

// shapes are commands by type, with KEY, a small number N and a deadline AT to be filled in.
var shapes = [][]string{
	{"SET KEY N", "SET KEY N XX", "SET KEY N NX", "SET KEY N XX KEEPTTL", "INCR KEY", "APPEND KEY N", "GETDEL KEY"},
	{"HSET KEY N N", "HDEL KEY N", "HINCRBY KEY N 1", "HSETNX KEY N N"},
	{"SADD KEY N", "SREM KEY N"},
	{"ZADD KEY N N", "ZREM KEY N", "ZINCRBY KEY 1 N", "ZPOPMIN KEY"},
	{"RPUSH KEY N", "LPOP KEY", "LTRIM KEY 0 N"},
}

var anyTypeShapes = []string{"EXPIREAT KEY AT", "EXPIREAT KEY AT NX", "PERSIST KEY", "DEL KEY"}

func TestAMigrationNamesEveryKeyOnWhichTheCachesDoNotAgree(t *testing.T) {
	t.Parallel()
	const keysPerSeed, seeds = 40, 2
	b := startBothCaches(t, 2)
	wantOutput(t, "", "home", "set", "0:", "us-east", "--dir", b.cluster.Dir())
	wantOutput(t, "", "home", "set", "1:", "us-west", "--dir", b.cluster.Dir())
	for seed := range uint64(seeds) {
		r := rand.New(rand.NewPCG(seed, 0))
		key := func(i int) string { return fmt.Sprint(seed, ":", i) }
		command := func() string {
			i := r.IntN(keysPerSeed)
			among := shapes[i%len(shapes)]
			if r.IntN(5) == 0 {
				among = anyTypeShapes
			}
			words := strings.Fields(among[r.IntN(len(among))])
			for j, word := range words {
				if filled, ok := map[string]string{"KEY": key(i), "N": strconv.Itoa(r.IntN(3)), "AT": farHour(r.IntN(9))}[word]; ok {
					words[j] = filled
				}
			}
			return strings.Join(words, " ")
		}
		for range 8 * keysPerSeed {
			b.changeOld(command())
		}
		for range keysPerSeed {
			b.change(r.IntN(2), command())
		}
		during, flags := 2*keysPerSeed, []string{"--match", fmt.Sprint(seed, ":*"), "--region", []string{"us-west", "us-east"}[seed%2]}
		out, err := b.migrate(func(string) {
			if during--; during >= 0 {
				b.change(r.IntN(2), command())
			}
		}, flags...)
		if during > 0 || strings.Contains(out, "differs:") == (err == nil) {
			t.Fatalf("seed %d: %d commands were left, and the import gave %v:\n%s", seed, during, err, out)
		}
		for i := range keysPerSeed {
			if named, difference := strings.Contains(out, fmt.Sprintf("differs: %q", key(i))), b.difference(key(i)); named != (difference != "") {
				t.Errorf("seed %d: %s was named: %v; %s", seed, key(i), named, difference)
			} else if named && b.old.Do("EXISTS", key(i)).Int == 0 {
				b.change(0, "DEL "+key(i))
			}
		}

		if out, err = b.migrate(func(string) {}, append(flags, "--overwrite")...); err != nil {
			t.Errorf("seed %d: with --overwrite: %v\n%s", seed, err, out)
		}
		for i := range keysPerSeed {
			if difference := b.difference(key(i)); difference != "" {
				t.Errorf("seed %d: after --overwrite, %s", seed, difference)
			}
		}
	}
}
