package server

import (
	"bytes"
	"slices"
	"strings"
)

// django-redis increments by a script. After any error reply it reads the key and sets it, which loses
// concurrent updates, and counts twice if the script did run. redis-py raises a few replies, such as
// LOADING, as failures of the connection, but may then send the script again. A reply that it cannot
// parse is the only one that always reaches the caller; see journal/bugs/clients/django-redis-increments.md.

// djangoIncrement is a line of that script, with the indentation that tells it from other scripts.
var djangoIncrement = []byte(" return redis.call('INCRBY', KEYS[1], ARGV[1])\n" + strings.Repeat(" ", 20))

func (c *plainSession) failCommand(args [][]byte, err error) {
	if is(args[0], "EVAL") && len(args) > 1 {
		c.failDecision(args[1], err)
	} else {
		c.fail(err.Error())
	}
}

// failDecision refuses a plain command, given its script or its encoded form.
func (c *plainSession) failDecision(command []byte, err error) {
	start := len(c.out)
	if c.fail(err.Error()); bytes.Contains(command, djangoIncrement) {
		c.out = slices.Delete(c.out, start, start+len("-"))
	}
}
