package server

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// These read as Redis's do, because clients and their users look for the words.
var (
	errSyntax     = errors.New("ERR syntax error")
	errNotInteger = errors.New("ERR value is not an integer or out of range")
)

// is reports whether arg is the keyword, in any case.
func is(arg []byte, keyword string) bool {
	return len(arg) == len(keyword) && bytes.EqualFold(arg, []byte(keyword))
}

// quote makes a client's bytes fit for an error message.
func quote(arg []byte) string {
	quoted := fmt.Sprintf("%.128q", arg)
	return "'" + quoted[1:len(quoted)-1] + "'"
}

func checkKeys(keys [][]byte) error {
	if len(keys) > keyspace.MaxKeysPerGet {
		return fmt.Errorf("ERR %d keys are over the limit of %d for one command", len(keys), keyspace.MaxKeysPerGet)
	}
	for _, key := range keys {
		if len(key) > keyspace.MaxKeyBytes {
			return fmt.Errorf("ERR a key of %d bytes is over the limit of %d", len(key), keyspace.MaxKeyBytes)
		}
	}
	return nil
}

// ttlUnit returns the unit of the option EX or PX, and zero for any other.
func ttlUnit(option []byte) stamp.Time {
	switch {
	case is(option, "EX"):
		return stamp.Second
	case is(option, "PX"):
		return stamp.Millisecond
	}
	return 0
}

func parseTTL(arg []byte, unit stamp.Time, command []byte) (stamp.Time, error) {
	return parseTime(arg, unit, command, maxTTL, "over 1000 years")
}

// parseDeadline reads a time since 1970.
func parseDeadline(arg []byte, unit stamp.Time, command []byte) (stamp.Time, error) {
	return parseTime(arg, unit, command, keyspace.MaxDeadlineUnixMilli*stamp.Millisecond, "after the year 29999")
}

func parseTime(arg []byte, unit stamp.Time, command []byte, limit stamp.Time, beyond string) (stamp.Time, error) {
	n, ok := resp.ParseInt(arg)
	switch {
	case !ok:
		return 0, errNotInteger
	case n <= 0:
		return 0, fmt.Errorf("ERR invalid expire time in '%s' command", bytes.ToLower(command))
	case stamp.Time(n) > limit/unit:
		return 0, fmt.Errorf("ERR invalid expire time in '%s' command: it is %s", bytes.ToLower(command), beyond)
	}
	return stamp.Time(n) * unit, nil
}
