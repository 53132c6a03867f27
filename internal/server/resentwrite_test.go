package server

import (
	"fmt"
	"strings"
	"testing"
)

func TestAResentWriteLeavesALaterFill(t *testing.T) {
	c := start(t).dial()
	do := func(words string) string { return string(c.Do(strings.Fields(words)...).Text) }
	for key, write := range map[string]string{"set": "WP.SET set old", "deleted": "WP.DEL deleted"} {
		now := c.Do("TIME").Elems
		write += fmt.Sprintf(" new ID %s%06s-00000000000000a1", now[0].Text, now[1].Text)
		deleted := do("WP.DEL " + key + " " + do(write) + " ID *")
		filled := do("WP.FILL " + key + " row " + miss(t, c, key+" "+deleted))
		expectAfterToken(t, c, "WP.GET "+key+" "+filled+"."+do(write), "*[$row]")
	}
}
