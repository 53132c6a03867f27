package main

import (
	"strconv"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAMigrationMendsWhatCommandsBesideItsCopyHaveLeft(t *testing.T) {
	t.Parallel()
	b := startBothCaches(t, 1)
	b.changeOld("SET fare 399", "SET code 4711", "HSET login user ada", "EXPIREAT login "+farHour(1), "RPUSH queue a b", "SADD online x y", "SET busy 0")
	b.change(0, "RPUSH queue c", "LPOP queue", "SADD online z", "SREM online z")
	// Each of these reaches both caches between a read of its key and the copy.
	races := map[string]string{
		"GET\r\n$4\r\nfare": "SET fare 455 XX", "GET\r\n$4\r\ncode": "SET code 1234 XX EXAT " + farHour(3), "HGETALL\r\n$5\r\nlogin": "EXPIREAT login " + farHour(2),
	}
	out, err := b.migrate(func(asked string) {
		b.change(0, "SET busy "+strconv.Itoa(b.calls)) // it never agrees
		for read, command := range races {
			if strings.Contains(asked, read) {
				delete(races, read)
				b.change(0, command)
			}
		}
	})
	if err != nil || len(races) > 0 {
		t.Fatalf("%q were left, and the import gave %v:\n%s", races, err, out)
	}
	for _, key := range []string{"fare", "code", "login", "queue", "online", "busy"} {
		if difference := b.difference(key); difference != "" {
			t.Error(difference)
		}
	}
	b.regions[0].Expect("WP.EXPORT fare", "*[:-1 $loaded $455]")
}

func TestAMigrationFailsOnKeysThatItCannotMendOrCarry(t *testing.T) {
	t.Parallel()
	b := startBothCaches(t, 1)
	b.changeOld("HSET user name Ada code 4711", "HSET cart seat 1F")
	b.old.Expect("HEXPIRE user 3600 FIELDS 1 code", "*[:1]")
	b.change(0, "INCR rate", "SET fare 399")
	b.changeOld("DEL rate fare")
	out, err := b.migrate(func(string) {}, "--overwrite")
	for _, want := range []string{`1 keys were left out, such as "user"`, "2 keys are only in this cluster", `differs: "rate"`, `differs: "fare"`} {
		if err == nil || !strings.Contains(out, want) {
			t.Errorf("error %v; want a failure with %q in:\n%s", err, want, out)
		}
	}
	b.regions[0].Expect("EXISTS rate fare cart", ":3")
	b.regions[0].Expect("EXISTS user", ":0")
}

func TestAMigrationThatTheSourceBrokeOffIsFinishedByTheNext(t *testing.T) {
	t.Parallel()
	b := startBothCaches(t, 1)
	b.changeOld("SET fare 399")
	out, err := b.migrate(func(asked string) {
		if strings.Contains(asked, "\nGET\r") {
			b.changeOld("ACL SETUSER default -pttl")
		}
	})
	if b.changeOld("ACL SETUSER default +pttl"); err == nil {
		t.Fatalf("the import succeeded:\n%s", out)
	}
	if out, err = b.migrate(func(string) {}); err != nil || b.difference("fare") != "" {
		t.Errorf("the next import gave %v:\n%s", err, out)
	}
}

// The change finds no key, since the west is cut off until the copy is over.
func TestAMigrationKeepsAChangeOfTTLThatCameAheadOfItsCopyElsewhere(t *testing.T) {
	t.Parallel()
	b := startBothCaches(t, 2)
	b.changeOld("SET login ada")
	b.cluster.Fault("cut us-east us-west")
	infos := 0
	out, err := b.migrate(func(asked string) {
		// A walk of the source begins and ends with INFO.
		if infos += strings.Count(asked, "\nINFO\r"); infos == 2 {
			infos++
			b.changeOld("EXPIREAT login " + farHour(1))
			testutil.Eventually(t, "the west finds no key", func() bool { return resptest.Text(b.regions[1].Do("EXPIREAT", "login", farHour(1))) == ":0" })
			b.cluster.Fault("heal")
		}
	})
	if difference := b.difference("login"); err != nil || infos < 3 || difference != "" {
		t.Errorf("the import gave %v, and %s:\n%s", err, difference, out)
	}
}

// This is expected to fail, for a known issue; see journal/bugs/rows/decisions-beside-a-migration.md.
func TestAnIncrementThatOutlastsAMigrationIsMadeOnce(t *testing.T) {
	t.Parallel()
	b := startBothCaches(t, 1)
	b.changeOld("INCR late")
	out, err := b.migrate(func(string) {})
	b.do(b.regions[0], "INCR late")
	if difference := b.difference("late"); err == nil && difference != "" {
		t.Log("expected to fail:", difference)
	} else {
		t.Errorf("this passes now, so make it an ordinary test; the import gave %v:\n%s", err, out)
	}
}

// A round's first two looks find the key standing still, and another write always follows the one that comes.
func TestAMigrationSucceedsBesideSetsThatAreAlwaysOnTheirWay(t *testing.T) {
	t.Parallel()
	b := startBothCaches(t, 1)
	b.change(0, "SET fare 0")
	b.changeOld("SET fare 1")
	looks := 0
	out, err := b.migrate(func(asked string) {
		if !strings.Contains(asked, "\nGET\r") {
			return
		}
		if looks++; looks%2 == 0 {
			b.do(b.regions[0], "SET fare "+string(b.old.Do("GET", "fare").Text))
			b.changeOld("SET fare " + strconv.Itoa(looks))
		}
	})
	if err != nil {
		t.Errorf("after %d looks, the import gave %v:\n%s", looks, err, out)
	}
}

// The flag is on its way at both looks of the first round, and again at the first two of the next.
func TestAMigrationSucceedsBesideAFlagThatComesAndGoes(t *testing.T) {
	t.Parallel()
	b := startBothCaches(t, 1)
	b.change(0, "SET flag off")
	b.changeOld("SET flag on")
	looks := 0
	out, err := b.migrate(func(asked string) {
		if strings.Contains(asked, "\nGET\r") {
			if looks++; looks == 4 {
				b.do(b.regions[0], "SET flag on")
			}
		}
	})
	if err != nil {
		t.Errorf("after %d looks, the import gave %v:\n%s", looks, err, out)
	}
}

func TestAMigrationCopiesAgainWhatLostAnEntryOnItsWay(t *testing.T) {
	t.Parallel()
	b := startBothCaches(t, 1)
	b.changeOld("SADD admins zed ada mallory", "HSET login user ada code 4711", "ZADD ranks 1 ada")
	// Each of these reaches both caches between the read of its key and the copy.
	read := map[string]string{"SMEMBERS": "SREM admins mallory", "HGETALL": "HDEL login code", "ZRANGE": "ZREM ranks ada"}
	out, err := b.migrate(func(asked string) {
		for verb, command := range read {
			if strings.Contains(asked, verb) {
				delete(read, verb)
				b.change(0, command)
			}
		}
	})
	for _, key := range []string{"admins", "login", "ranks"} {
		if difference := b.difference(key); err != nil || len(read) > 0 || difference != "" {
			t.Errorf("%q were left; the import gave %v, and %s:\n%s", read, err, difference, out)
		}
	}
}

func TestAMigrationOverwritesADecidedKeyWithALargeString(t *testing.T) {
	t.Parallel()
	b := startBothCaches(t, 1)
	b.old.Do("SET", "page", strings.Repeat("x", 2<<20))
	b.change(0, "SET page new NX")
	if out, err := b.migrate(func(string) {}, "--overwrite"); err != nil || b.difference("page") != "" {
		t.Errorf("the import gave %v:\n%s", err, out)
	}
}
