package transfer

import (
	"errors"
	"slices"
	"strings"

	"github.com/valkey-io/valkey-go"
)

// refusal returns the text of an error reply, and false for any other error.
// The library leaves out the prefix ERR.
func refusal(err error) (string, bool) {
	reply, ok := errors.AsType[*valkey.ValkeyError](err)
	if !ok {
		return "", false
	}
	return reply.Error(), true
}

func refusedWith(err, reason error) bool {
	text, _ := refusal(err)
	return text == strings.TrimPrefix(reason.Error(), "ERR ")
}

func refusedAs(err error, prefix string) bool {
	if err == nil {
		return false
	}
	text, _ := refusal(err)
	return strings.HasPrefix(text, prefix)
}

func stale(err error) bool { return refusedAs(err, "STALE") }

// final reports whether another node would refuse too.
func final(err error) bool {
	text, refused := refusal(err)
	prefix, _, _ := strings.Cut(text, " ")
	return refused && !slices.Contains([]string{"TRYAGAIN", "CLUSTERDOWN", "MASTERDOWN", "BUSY", "TIMEOUT"}, prefix)
}
