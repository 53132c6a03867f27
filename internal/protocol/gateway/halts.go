package gateway

import "errors"

// ErrHalted is joined to the ErrTryAgain of a decision that waits for an operator's word on a loss.
var ErrHalted = errors.New("once the longest hold has ended, an operator must run `waypoint home resume`")
