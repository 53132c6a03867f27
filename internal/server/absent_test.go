package server

import (
	"slices"
	"strings"
	"testing"
)

func TestAbsenceCancelsRacingFillsAndNoWrite(t *testing.T) {
	c := start(t).dial()
	fill := func(key, value, missed string, options ...string) string {
		t.Helper()
		reply := c.Do(append(append([]string{"WP.FILL", key, value}, strings.Fields(missed)...), options...)...)
		return string(reply.Text)
	}
	for key, value := range map[string]string{"row": "held", "empty": ""} {
		for _, order := range []string{"before", "after"} {
			key += order
			slower, missed := miss(t, c, key+" new"), miss(t, c, key+" new")
			var filled string
			if order == "before" {
				filled = fill(key, value, slower, "REV", "1")
			}
			told := fill(key, "", missed, "ABSENT")
			if order == "after" {
				filled = fill(key, value, slower, "REV", "1")
			}
			again := miss(t, c, key+" "+told+"."+filled)
			if !strings.Contains(again, " !") {
				t.Errorf("the next miss of %s, %s, may go to a standby", key, again)
			}
			expectAfterToken(t, c, "WP.ROWS "+key+" "+fill(key, "added", again, "REV", "3"), "*[$added]")
		}
	}

	missed := miss(t, c, "set new")
	set := string(c.Do("WP.SET", "set", "new", "new", "ID", "*").Text)
	expectAfterToken(t, c, "WP.GET set "+set+"."+fill("set", "", missed, "ABSENT"), "*[$new]")

	missed = miss(t, c, "bad new")
	for _, refusal := range []string{fill("bad", "v", missed, "ABSENT"), fill("bad", "", missed, "ABSENT", "REV", "1")} {
		if !strings.Contains(refusal, "ABSENT takes") {
			t.Errorf("got %q", refusal)
		}
	}
}

func TestAbsenceErasesNoValueThatItsMissPassedOver(t *testing.T) {
	c := start(t).dial()
	absent := func(missed string) string {
		return string(c.Do(slices.Concat([]string{"WP.FILL", "fare", ""}, strings.Fields(missed), []string{"ABSENT"})...).Text)
	}
	// A write with a revision is a hint, which WP.LOAD passes over.
	set := string(c.Do("WP.SET", "fare", "455", absent(miss(t, c, "fare new")), "ID", "*", "REV", "5").Text)
	if got := absent(miss(t, c, "fare "+set)); !strings.HasPrefix(got, "STALE") {
		t.Errorf("the second absence gave %q", got)
	}
	expectAfterToken(t, c, "WP.GET fare "+set, "*[$455]")
}

func TestACachedAbsenceIsShownOnlyToLoadsThatAskForOne(t *testing.T) {
	c := start(t).dial()
	miss := c.Do("WP.LOAD", "k", "new", "ABSENT")
	told := textOf(t, c, "WP.FILL", "k", "", string(miss.Elems[0].Text), string(miss.Elems[2].Text), "ABSENT", "PX", "3600000")
	for command, want := range map[string]string{"EXISTS k": ":0", "TTL k": ":-2", "KEYS *": "*[]", "EXPIRE k 9": ":0"} {
		c.Expect(command, want)
	}
	for _, read := range []string{"WP.GET", "WP.MGET", "WP.ROWS", "WP.LOAD"} {
		if got := c.Do(read, "k", told); got.Elems[1].Text != nil || read == "WP.LOAD" && got.Elems[2].Text[0] != '!' {
			t.Errorf("%s gave %v", read, got)
		}
	}
	expectAfterToken(t, c, "WP.LOAD k "+told+" LEASE me ABSENT", "*[$ $ABSENT]")
	c.Expect("DEL k", ":0")
	if got := c.Do("WP.LOAD", "k", textOf(t, c, "WP.SYNC", told, "ALL"), "ABSENT"); got.Elems[1].Text != nil {
		t.Errorf("after a delete, it gave %v", got)
	}
}
