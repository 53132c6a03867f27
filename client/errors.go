package client

import (
	"errors"
	"fmt"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/overload"
)

// Errors that a server answers with. Test for them with errors.Is.
//
// A write may be sent more than once. If one copy is refused while another may have taken
// effect, the error is ErrTryAgain or plain ErrBusy, whatever the refusal was.
var (
	// ErrTryAgain means that a partition, or replicas that are down, allowed no right
	// answer for as long as the call retried. A write may or may not have taken effect.
	ErrTryAgain = errors.New("waypoint: TRYAGAIN")
	// ErrBusy means that the load stayed beyond capacity for as long as the
	// call retried. A write may or may not have taken effect.
	ErrBusy = errors.New("waypoint: BUSY")
	// ErrTurnedAway is the ErrBusy of a session's first call, which overload refuses
	// at once so that sessions under way can finish. No write was made. Fail the task
	// rather than retry, although Retryable reports true.
	ErrTurnedAway = fmt.Errorf("%w %s", ErrBusy, overload.Reason)
	// ErrBadID means that servers kept refusing a write's ID, although the client
	// follows their time, or that the ID has run out: that of a message, or one that
	// was in use while the machine was suspended. The write may or may not have taken effect.
	ErrBadID = errors.New("waypoint: BADID")
	// ErrBadToken means that a token is empty, damaged, from the far future, or from another
	// cluster without Options.SeveralClusters. Import and Merge return it too. Retrying cannot help.
	ErrBadToken = errors.New("waypoint: BADTOKEN")
	// ErrLost means that the session may depend on writes destroyed by failures
	// beyond the promise. Only the application can decide to start a new one.
	// A write may or may not have taken effect.
	ErrLost = errors.New("waypoint: LOST")
	// ErrOOM means that the memory limit is reached. Deletes still work.
	ErrOOM = errors.New("waypoint: OOM")
	// ErrStale means that a Loader's row from the primary was below a revision that
	// the cache knows of. Either it read a standby, or the key's revisions went down.
	// For a write made WithMessageID, it means that its key has a later write.
	ErrStale = errors.New("waypoint: STALE")
	// ErrWrongType means that the key holds another type of value, such as a hash. Nothing was changed.
	ErrWrongType = errors.New("waypoint: WRONGTYPE")
	// ErrAuth means that the password is missing or wrong.
	ErrAuth = errors.New("waypoint: authentication failed")
	// ErrNoPerm means that the user has not been granted a key of the command,
	// which did nothing.
	ErrNoPerm = errors.New("waypoint: NOPERM")
)

// Errors that arise in the client.
var (
	// ErrNoSession means that the call's context carries no Session. It was not
	// sent, because a read without the task's token could be stale.
	ErrNoSession = errors.New("waypoint: no session in the context; add the task's with client.WithSession")
	// ErrNoRow says that the database has no row, in a call with RowOptions.AbsentTTL. A Loader
	// returns it, and then so does GetOrLoadRow.
	ErrNoRow = errors.New("waypoint: the database has no such row")
	// ErrNoToken means that a request, response or message came without its
	// token: something on the way has dropped it.
	ErrNoToken = errors.New("waypoint: the " + Header + " header is missing")
	// ErrUnavailable means that no server answered within Options.Timeout. A
	// write may or may not have taken effect.
	ErrUnavailable = errors.New("waypoint: no server answered")
	// ErrInvalid means that a key, value or TTL is out of range. Nothing was sent.
	ErrInvalid = errors.New("waypoint: invalid argument")
	// ErrClosed means that the Client is closed. A write in progress may or may
	// not have taken effect.
	ErrClosed = errors.New("waypoint: the client is closed")
)

var sentinels = map[string]error{
	"TRYAGAIN":    ErrTryAgain,
	"CLUSTERDOWN": ErrTryAgain,
	"LOADING":     ErrTryAgain,
	"BUSY":        ErrBusy,
	"BADID":       ErrBadID,
	"BADTOKEN":    ErrBadToken,
	"LOST":        ErrLost,
	"OOM":         ErrOOM,
	"STALE":       ErrStale,
	"WRONGTYPE":   ErrWrongType,
	"NOAUTH":      ErrAuth,
	"WRONGPASS":   ErrAuth,
	"NOPERM":      ErrNoPerm,
}

// ServerError is an error reply.
type ServerError struct {
	Addr    string // the server that answered
	Prefix  string // the first word, such as TRYAGAIN
	Message string // the rest
}

func newServerError(addr string, text []byte) *ServerError {
	prefix, message, _ := strings.Cut(string(text), " ")
	return &ServerError{Addr: addr, Prefix: prefix, Message: message}
}

func (e *ServerError) Error() string {
	return "waypoint: " + e.Prefix + " " + e.Message + " (from " + e.Addr + ")"
}

// Unwrap returns the sentinel error for the prefix, if it has one.
func (e *ServerError) Unwrap() error {
	if e.Prefix == "BUSY" && strings.HasPrefix(e.Message, overload.Mark) {
		return ErrTurnedAway
	}
	return sentinels[e.Prefix]
}

// Retryable reports whether the same call may succeed later: err is
// ErrTryAgain, ErrBusy or ErrUnavailable. The Client has already retried it, until its
// timeout or, after ErrTurnedAway, once. Test for that first: retrying it adds to the overload.
func Retryable(err error) bool {
	return errors.Is(err, ErrTryAgain) || errors.Is(err, ErrBusy) || errors.Is(err, ErrUnavailable)
}
