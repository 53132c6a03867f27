package node

import "github.com/waypoint-cache/waypoint/internal/protocol/gateway"

// These are described in package gateway.
//
//nolint:revive // each has its comment there
type (
	Op        = gateway.Op
	Kind      = gateway.Kind
	Change    = gateway.Change
	Result    = gateway.Result
	Ticket    = gateway.Ticket
	Gap       = gateway.Gap
	Line      = gateway.Line
	Spot      = gateway.Spot
	LocalRead = gateway.LocalRead
)

// These are described in package gateway.
const (
	Get      = gateway.Get
	Set      = gateway.Set
	Del      = gateway.Del
	Fill     = gateway.Fill
	Scan     = gateway.Scan
	Count    = gateway.Count
	View     = gateway.View
	Outbid   = gateway.Outbid
	Fetch    = gateway.Fetch
	Atomic   = gateway.Atomic
	Expire   = gateway.Expire
	Retain   = gateway.Retain
	Sync     = gateway.Sync
	Pin      = gateway.Pin
	Stamp    = gateway.Stamp
	MaxStep  = gateway.MaxStep
	FarLimit = gateway.FarLimit
)

// These are described in package gateway.
var (
	ScanCursor      = gateway.ScanCursor
	ScanShard       = gateway.ScanShard
	ErrTryAgain     = gateway.ErrTryAgain
	ErrLost         = gateway.ErrLost
	ErrStale        = gateway.ErrStale
	ErrBadID        = gateway.ErrBadID
	ErrBusy         = gateway.ErrBusy
	ErrOOM          = gateway.ErrOOM
	ErrForgotten    = gateway.ErrForgotten
	ErrTooLarge     = gateway.ErrTooLarge
	ErrBadToken     = gateway.ErrBadToken
	ErrAcrossScopes = gateway.ErrAcrossScopes
)
