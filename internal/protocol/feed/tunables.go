package feed

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const ms = stamp.Millisecond

// What clients are promised.
const (
	// ResumeWithin is how old a cursor may be.
	ResumeWithin = 60 * stamp.Second
	// MaxKeys is the most that one watch names.
	MaxKeys = 4096
	// MaxReplayBytes is the most that a reader is sent at once to catch up, by eventBytes.
	MaxReplayBytes = 4 << 20
	// MessageLife is how long a message is stored, and so how late it may arrive in another region.
	MessageLife = 10 * stamp.Second
	// progressEvery leaves room for a late tick in the second that is promised.
	progressEvery = 500 * ms
	// beginWithin is how long a watch may wait to begin, and stalledAfter how long its position may
	// then stand still. Both outlast a turn to each of the other two nodes.
	beginWithin, stalledAfter = 3 * stamp.Second, 3 * stamp.Second
)

const (
	// beat is how far a position moves between two messages that have nothing else. Changes do not wait for it.
	beat = 50 * ms
	// quickBeat takes its place for quickFor after a reader has asked. A node asks of at most quickStreams for its messages.
	quickBeat, quickFor, quickStreams = 8 * ms, stamp.Second, 16
	// A follower turns to the next node after so long without progress. It waits twice as long each time.
	minPatience, maxPatience = 250 * ms, 2 * stamp.Second

	// logFor is how long a log keeps a change. A cursor's Swept trails its view.
	logFor = ResumeWithin + 5*stamp.Second
	// keepEvery is how often a follower asks again for logs, and keepFor how long a topic outlasts the last such word.
	keepEvery, keepFor = 20 * stamp.Second, logFor + keepEvery
	// keepChannelsFor is shorter, since no subscriber resumes.
	keepChannelsFor = keepEvery + 5*stamp.Second
	// idleFor is how long a topic outlasts its last reader.
	idleFor = 2 * stamp.Second
	// replayMargin is how much more is fetched than a watch needs, since those that move together have cursors of about one age.
	replayMargin = 2 * stamp.Second

	// maxLogBytes and maxTopics bound all the streams of a node.
	maxLogBytes, maxTopics = 32 << 20, 1 << 19
	// topicBytes is about the memory of a topic, with its place in the indexes and one reader.
	topicBytes = 600
	// maxQueuedBytes is the backlog on a link at which a session is ended. Its follower resumes elsewhere.
	maxQueuedBytes = 8 << 20
	// topicsTogether bounds a Follow.
	topicsTogether = 1024
	// beginTogether bounds the watches that begin in one tick.
	beginTogether = 256

	// maxNoteBytes bounds what a source has yet to read. Beyond that it starts again, and its readers have a gap.
	maxNoteBytes = 32 << 20
	// A source reads stepKeys in a tick, readKeys at a time.
	stepKeys, readKeys = 2048, 128
	// readMessages are as many as one read can bring.
	readMessages = keyspace.MaxReadBytes / keyspace.MaxMessageBytes / 2
	// ownDeadlines is how near a value's end must be for the source to time it. The store's sweep finds
	// the others, whose values have long settled by then.
	ownDeadlines = 10 * stamp.Second
	// afterDeadline is when a read need no longer wait to report an expiry; see readrule/expiry.go.
	afterDeadline = 10 * ms
	// A source remembers what it last said of a key for one or two periods of rememberFor, or of rememberKeys.
	rememberFor, rememberKeys = 15 * stamp.Second, 1 << 14

	// lateMessages is the age from which a position may pass messages that have expired.
	lateMessages = MessageLife - 2*stamp.Second
	// A node remembers what it has delivered for one or two periods of MessageLife, or of rememberNews.
	rememberNews = 1 << 18
	// maxHeldBytes bounds the news that waits for its turn.
	maxHeldBytes = 32 << 20
	// readMargin allows for the skew between a node's clock and those of the replicas that it reads.
	readMargin = 25 * ms
)
