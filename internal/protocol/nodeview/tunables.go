package nodeview

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

const ms = stamp.Millisecond

// Safety margins. A promise rests on each of these, so none is a matter of speed alone.
const (
	// CeilingLead is how far ahead of the closed time its journalled bound, the ceiling, is
	// set. A replica that resumes waits for the clock to pass that.
	CeilingLead = 400 * ms
	// MaxLead is how far ahead of the clock an honest time can be: a write's ID
	// may lead by 250 ms, and clocks differ a little.
	MaxLead = 300 * ms
	// Silence is how long a peer may say nothing before it counts as out. It is a timeout
	// too, but docs/reference/guarantees.md names it, and the record of a group's uptime goes by it.
	Silence = 250 * ms
	// MaxLateness is how far back a write without an ID may be dated.
	MaxLateness = 2 * stamp.Second
)

// The times that calls, replicas and recovery all go by.
const (
	// ReadWait is how long a read may wait. The rest of the promised 100 ms is
	// left for noticing, and for the reply's way back.
	ReadWait = 88 * ms
	// IdleBeat is the time between reports and streams when nothing is written.
	IdleBeat = 24 * ms
	// StaleAfter is the age of a watermark at which a replica stops serving reads,
	// rather than give new sessions old data.
	StaleAfter = stamp.Second
	// MaxHold is how long a write waits for room before it is refused.
	MaxHold = 500 * ms
	// HorizonStep is how often the horizon moves. It trails the floor by two or three
	// steps, which is the time a snapshot has to reach its replicas.
	HorizonStep = 24 * ms
	// SilentAfter is the least time for which a direct stream says nothing before it counts as silent.
	SilentAfter = 120 * ms
	// catchUp is how much of a region's silence each microsecond of its progress makes up for.
	// The last writes before a cut may come late, by a third region, and must not end the silence.
	catchUp = 4
)
