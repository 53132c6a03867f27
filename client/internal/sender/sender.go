// Package sender shows that an answer was made for a request's token. A cache's copy may be of
// another's, and a service that does not send the header back may have dropped part of it.
package sender

import (
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// Header is in a request, and middleware sends it back.
const Header = "waypoint-sender"

// Of returns the Header of a request that has this token.
func Of(token string) string { return strconv.FormatUint(xxhash.Sum64String(token), 36) }

// Answered returns the token if one of an answer's values of Header is for it, and otherwise "".
func Answered(token string, values []string) string {
	if slices.Contains(values, Of(token)) {
		return token
	}
	return ""
}
