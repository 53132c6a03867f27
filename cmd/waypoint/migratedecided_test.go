package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAMigrationSucceedsOnlyOnceDecidedValuesAgreeWithTheSource(t *testing.T) {
	t.Parallel()
	valkey, url := startValkey(t)
	cluster := devtest.Start(t, devtest.Options{Regions: 1, NoRace: true})
	c := resptest.Dial(t, cluster.Node("us-east-1").Addr)
	migrate := []string{"import", "--dir", cluster.Dir(), "--from", url}
	changeOld := func(commands ...string) {
		for _, command := range commands {
			valkey.Expect(command, ":")
		}
	}
	// Each has an ID, so that a busy machine cannot make it happen twice.
	changeNew := func(commands ...string) {
		for _, command := range commands {
			words, now := strings.Fields(command), c.Do("TIME").Elems
			id := fmt.Sprintf("%s%06s-00000000000000a1", now[0].Text, now[1].Text)
			words = append([]string{"WP.DO", words[1], "new", "ID", id, words[0]}, words[2:]...)
			testutil.Eventually(t, command, func() bool { return len(c.Do(words...).Elems) == 2 })
		}
	}
	changeBoth := func(commands ...string) {
		changeOld(commands...)
		changeNew(commands...)
	}

	changeOld("HSET cart bags 2 seat 12A", "SADD tags x y", "ZADD ranks 2 a 1 b", "HSET login user ann", "EXPIRE login 3600")
	changeBoth("HSET cart seat 1F", "SADD tags z", "ZADD ranks 3 b", "HSET login user ann")
	wantOutput(t, "4 cached", migrate...)
	for command, want := range map[string]string{"HGETALL cart": "*[$bags $2 $seat $1F]", "SCARD tags": ":3", "ZRANGE ranks 0 -1": "*[$a $b]"} {
		c.Expect(command, want)
	}
	if ttl := c.Do("TTL", "login").Int; ttl <= 0 {
		t.Errorf("the login has a TTL of %d, and not the source's", ttl)
	}

	changeOld("INCRBY searches 41", "RPUSH legs LHR", "HSET usage calls 7")
	changeBoth("INCR searches", "RPUSH legs JFK", "HINCRBY usage calls 1")
	wantFailure(t, `3 keys differ from the source's, such as "legs"`, migrate...)
	c.Expect("GET searches", "$1")
	wantOutput(t, "7 cached", append(migrate, "--overwrite")...)
	for command, want := range map[string]string{"GET searches": "$42", "LRANGE legs 0 -1": "*[$LHR $JFK]", "HGET usage calls": "$8"} {
		c.Expect(command, want)
	}

	// No import can know of an increment that is between the caches all the while. The next one finds it.
	changeOld("INCR late")
	wantOutput(t, "8 cached", migrate...)
	changeNew("INCR late")
	wantFailure(t, `1 keys differ from the source's, such as "late"`, migrate...)
}
