package main

import (
	"strconv"
	"strings"
	"testing"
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
	b.regions[0].Expect("WP.EXPORT fare", "*[:-1 :0 $455]")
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
