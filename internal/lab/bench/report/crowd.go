package report

import "cmp"

// Crowd is the account of sessions that moved onto some nodes all at once.
type Crowd struct {
	CrowdCounts
	// Tally has their calls after the move, and any wrong answers before it.
	Tally
}

// CrowdCounts are the figures of a Crowd that need no summing up.
type CrowdCounts struct {
	Sessions int64 `json:"sessions"`
	Moved    int64 `json:"moved"`
	// When the first and the last node took its share, in seconds into the run.
	FirstMove float64 `json:"first_move_s"`
	LastMove  float64 `json:"last_move_s"`
	// ConnectMs is the longest from a node's answer to PING until the move.
	ConnectMs float64 `json:"longest_connect_ms"`
	Client    Client  `json:"client"`
}

// AddCrowd adds a part of the crowd, if o is not nil.
func (r *Record) AddCrowd(o *Crowd) {
	if o == nil {
		return
	}
	r.Crowd = cmp.Or(r.Crowd, new(Crowd))
	c := r.Crowd
	if o.Moved > 0 && (c.Moved == 0 || o.FirstMove < c.FirstMove) {
		c.FirstMove = o.FirstMove
	}
	c.CrowdCounts = CrowdCounts{
		c.Sessions + o.Sessions, c.Moved + o.Moved, c.FirstMove, max(c.LastMove, o.LastMove), max(c.ConnectMs, o.ConnectMs), c.Client.Plus(o.Client, 1),
	}
	c.Merge(&o.Tally)
}

// CrowdSummary is the report on a Crowd.
type CrowdSummary struct {
	CrowdCounts
	Read         Latency `json:"read"`
	GeneratorLag Latency `json:"generator_lag"`
	Refusals     int64   `json:"refusals"`
	Errors       int64   `json:"other_errors"`
	Aborted      int64   `json:"aborted"`
	Wrong        int64   `json:"wrong_answers"`
}

func (c *Crowd) summary() *CrowdSummary {
	if c == nil {
		return nil
	}
	return &CrowdSummary{c.CrowdCounts, c.Timings[ReadCall].Latency(), c.Timings[GeneratorLag].Latency(), c.Refusals, c.Errors, c.AbortedOther, c.Wrong}
}
