package server

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
)

func TestInfoCountsKeysAsRedisDoes(t *testing.T) {
	c := start(t).dial()
	for _, step := range [][2]string{
		{"PING", ""},
		{"MSET a 1 b 1", "db0:keys=2,expires=0,avg_ttl=0\r\n"},
		{"SETEX c 1000 1", "db0:keys=3,expires=1,avg_ttl=0\r\n"},
		{"EXPIRE a 1000", "db0:keys=3,expires=2,avg_ttl=0\r\n"},
		{"PERSIST c", "db0:keys=3,expires=1,avg_ttl=0\r\n"},
		{"DEL a", "db0:keys=2,expires=0,avg_ttl=0\r\n"},
	} {
		c.Expect(step[0], "")
		hosttest.Eventually(t, "INFO follows "+step[0], func() bool { return string(c.Do("INFO", "keyspace").Text) == "# Keyspace\r\n"+step[1] })
	}
}
