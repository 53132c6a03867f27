package report

// Call is one call of a traced booking. Times are in microseconds.
type Call struct {
	Booking uint64 `json:"booking"`
	// Left counts the booking's hops, from this call's to the last.
	Left      int    `json:"left"`
	Generator int    `json:"generator"`
	Entry     string `json:"entry"`
	Kind      string `json:"kind"`
	Keys      int    `json:"keys"`
	// Began counts from the first measured second.
	Began int64 `json:"began"`
	// Away is how late a handoff reached this generator, and Queued how late the call began,
	// which includes that. The booking is charged Queued and Took.
	Away   int64 `json:"away,omitempty"`
	Queued int64 `json:"queued,omitempty"`
	Took   int64 `json:"took"`
	// TokenWait is the part of Took that replicas waited for the token's writes.
	TokenWait int64 `json:"token_wait,omitempty"`
	// Resent counts the client's retries and hedges.
	Resent int `json:"resent,omitempty"`
}
