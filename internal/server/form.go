package server

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// form says how each of a request's Results becomes a reply.
type form struct {
	style style
	// call is for asOutcome.
	call *keycmd.Call
}

type style uint8

const (
	asMGet      style = iota // a string, and nil for any other type
	asGet                    // a string, and WRONGTYPE for any other type
	asStored                 // the bytes of any type
	asOutcome                // what a command makes of the value; see outcomes.go
	asReady                  // the Result is that reply
	asDecided                // the Result is a decision's reply
	asRetimed                // whether the key had a value
	asPersisted              // whether it had one with a TTL
)

func outcomeOf(key, command []byte, now stamp.Time) form {
	return form{asOutcome, &keycmd.Call{Key: key, Command: command, Now: now}}
}

// givesValue reports whether the reply to r is just its value.
func (f form) givesValue(r *gateway.Result) bool {
	return r.Found && (f.style == asStored || f.style < asStored && !isCollection(true, r.Type))
}

func (f form) append(dst []byte, v resp.Version, r *gateway.Result) []byte {
	switch {
	case f.givesValue(r):
		return resp.AppendBulk(dst, r.Value)
	case f.style == asDecided:
		return keycmd.Reply(r.Value).AppendRESP(dst, v)
	case f.style == asRetimed && r.Found, f.style == asPersisted && r.Found && r.Expires != 0:
		return resp.AppendInt(dst, 1)
	case f.style == asRetimed, f.style == asPersisted:
		return resp.AppendInt(dst, 0)
	case f.style == asReady:
		return append(dst, r.Value...)
	case f.style == asGet && r.Found:
		return resp.AppendError(dst, keycmd.ErrWrongType.Error())
	}
	return v.AppendNull(dst)
}

func (f form) appendAll(dst []byte, v resp.Version, results []gateway.Result) []byte {
	for i := range results {
		dst = f.append(dst, v, &results[i])
	}
	return dst
}
