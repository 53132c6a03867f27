package server

import (
	"bytes"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

var (
	errSyntax     = keycmd.ErrSyntax
	errNotInteger = keycmd.ErrNotInteger
	parseTTL      = keycmd.ParseTTL[[]byte]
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
