// Package sender shows that an answer was made for a request's token. A cache's copy may be of
// another's, and a service that does not send the header back may have dropped part of it.
package sender

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Header is in a request, and middleware sends it back.
const Header = "waypoint-sender"

// Of returns the Header of a request that has this token.
func Of(token string) string { return strconv.FormatUint(xxhash.Sum64String(token), 36) }

// OfCopy is Of for the header that a handler sees. It also names the handler's session.
func OfCopy(token, session string) string { return Of(token) + "-" + session }

// IsCopyOf reports whether a request's values of Header are those that the handler of this session saw.
func IsCopyOf(session string, values []string) bool {
	return len(values) == 1 && strings.HasSuffix(values[0], "-"+session)
}

// Answered returns the token if one of an answer's values of Header is for it, and otherwise "".
func Answered(token string, values []string) string {
	if slices.ContainsFunc(values, func(value string) bool { of, _, _ := strings.Cut(value, "-"); return of == Of(token) }) {
		return token
	}
	return ""
}
