package wire

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Watch is what a read found of a key. A decision that has one runs only if the key is still so.
type Watch struct {
	Found bool
	// Evicted says that the replica has evicted the value of Version, or else may have evicted any up to that.
	Evicted          bool
	Version, Retimed stamp.Version
	// Settled is how far the replica had settled each region's writes, if it found no record or a settled one.
	Settled stamp.Vector
	// Key is nil for the decision's own. Next, unless nil, is a further condition.
	Key  []byte
	Next *Watch
}

// Decision has the rest of a DecideStep. Its Record has the call's ID for a version and its
// command for a value, and Above is its token's time. Or it is the tombstone of a delete that is to be counted.
type Decision struct {
	// Reflects is how far the home's own writes must be reflected. The request's Cut also
	// covers the session's latest writes of other keys, which need not be waited for.
	Reflects stamp.Time
	// Until is when the gateway gives up. No later batch runs this copy of the call.
	Until stamp.Time
	// MaxReply, unless zero, is the longest reply that the gateway has room for.
	MaxReply uint64
	// MarksResolved says that the key has been given the values of all atomic writes in the call's past,
	// and of those that the home had acknowledged when it began.
	MarksResolved bool
	// Fresh says that its past covers the writes of its key which the home had acknowledged when it began.
	Fresh bool
	// Unnamed says that the call has no ID, so that only its gateway can send it again.
	Unnamed bool
	// Held, which is not sent, says that its gateway has been asked for more time.
	Held bool
	// Wanted, unless zero, is when its client last showed that it wants the call. AfterPause says that it has since waited in a pause of its gateway.
	Wanted     stamp.Time
	AfterPause bool
	// Date is when it counts as made. If that is zero, it counts as made when it runs.
	Date stamp.Version
	// Watch is the call's condition. In a delete it tells of a write that is only in a commit record.
	Watch *Watch
	// Retimes says that it only changes the TTL of a decided value, which a free key may have been left with.
	Retimes bool
	// Saw, unless zero, is the version of the value that a delete found in its first round.
	Saw stamp.Version
	// AnyKey says that its caller may use every key. Looked has those that the gateway has read besides the ones that the command names.
	AnyKey bool
	Looked [][]byte
}

// What it reads is the caller's to keep.
func (m *Decision) walk(c *codec) {
	watches := m.Watch != nil
	c.uint(&m.MaxReply)
	c.time(&m.Reflects)
	c.time(&m.Until)
	c.time(&m.Wanted)
	c.version(&m.Saw)
	c.version(&m.Date)
	c.flags(&m.MarksResolved, &m.Fresh, &m.Unnamed, &m.AfterPause, &m.Retimes, &m.AnyKey, &watches)
	if c.reading {
		m.Watch, m.Looked = nil, nil
	}
	sized(c, &m.Looked)
	for i := range m.Looked {
		c.keptKey(&m.Looked[i])
	}
	for at := &m.Watch; watches && !c.bad; at = &(*at).Next {
		if c.reading {
			*at = new(Watch)
		}
		watches = (*at).walk(c)
	}
}

// walk reports whether another follows.
func (w *Watch) walk(c *codec) (more bool) {
	named, more := w.Key != nil, w.Next != nil
	if c.flags(&w.Found, &w.Evicted, &named, &more); named {
		c.keptKey(&w.Key)
	}
	c.version(&w.Version)
	c.version(&w.Retimed)
	c.vector(&w.Settled)
	return more
}

// keptKey walks a key that the reader may keep.
func (c *codec) keptKey(key *[]byte) {
	if c.bytes(key, keyspace.MaxKeyBytes); c.reading {
		*key = append([]byte{}, *key...)
	}
}

// Proposal is one batch of a shard's decisions in one region; see package decider. It is also the form
// of their receipts and of a release. All three are stored values, so their encoding must stay readable.
type Proposal struct {
	Succession
	// Open says that it has something to publish, and Releases that a release is part of that.
	Open, Releases bool
	// Since is a time up to which its decider had settled every region's writes.
	Since    stamp.Time
	Results  []KeyRecord
	Receipts []Receipt
	// Unchanged has the first bytes of each key that gets a receipt and no result. Those of
	// 2ca5181a have AnyKey instead, which is not stored.
	Unchanged [][]byte
	AnyKey    bool
	// Erasures has one for each value that a call has counted or deleted.
	Erasures []Erasure
}

// Erasure says that a key was left without a value at a version. Key is its hash.
type Erasure struct {
	Key     uint64
	Version stamp.Version
}

// Succession is what each batch takes over from the one before. None of it goes back.
type Succession struct {
	// Number is that of the last open batch. No call can need the receipts of one before Oldest.
	Number, Oldest uint64
	// Time is when its commands ran, and Past covers all that they have read.
	Time stamp.Time
	Past stamp.Vector
	// Epoch is that of the table of homes, and Released that of the region's last release since LostAt.
	Epoch, Released uint64
	// Fenced is the epoch under which every region was last polled, since LostAt. Past covers what that found.
	Fenced uint64
	// Unused says that no batch so far has done more than count deletes.
	Unused bool
	// LostAt is the shard's last loss of data that its deciders have known of.
	LostAt stamp.Time
}

// Receipt is the reply to one call. An empty one says that the call's Watch failed,
// and one that begins with a zero refers to another receipt's.
type Receipt struct {
	// Name is the call's ID, mixed with its key.
	Name  stamp.Version
	Reply []byte
}

func (m *Proposal) walkHead(c *codec) {
	fenced := m.Fenced != 0
	if c.flags(&m.Open, &m.Releases, &m.Unused, &fenced); fenced {
		c.uint(&m.Fenced)
	}
	c.uint(&m.Number)
	c.uint(&m.Oldest)
	c.uint(&m.Epoch)
	c.uint(&m.Released)
	c.time(&m.LostAt)
	c.time(&m.Since)
	c.vector(&m.Past)
	c.time(&m.Time)
}

func (m *Proposal) walk(c *codec) {
	m.walkHead(c)
	sized(c, &m.Receipts)
	for i := range m.Receipts {
		c.version(&m.Receipts[i].Name)
		c.bytes(&m.Receipts[i].Reply, keyspace.MaxValueBytes)
	}
	sized(c, &m.Results)
	for i := range m.Results {
		c.record(&m.Results[i].Key, &m.Results[i].Record)
	}
	if m.AnyKey = m.AnyKey || c.reading && c.done(); m.AnyKey {
		return
	}
	sized(c, &m.Unchanged)
	for i := range m.Unchanged {
		c.bytes(&m.Unchanged[i], keyspace.MaxKeyBytes)
	}
	if c.reading && c.done() || !c.reading && len(m.Erasures) == 0 {
		return
	}
	sized(c, &m.Erasures)
	for i := range m.Erasures {
		c.uint(&m.Erasures[i].Key)
		c.version(&m.Erasures[i].Version)
	}
}

// Append appends the value that holds m.
func (m *Proposal) Append(dst []byte) []byte {
	c := codec{buf: dst}
	m.walk(&c)
	return c.buf
}

// DecodeProposal is the reverse of Append, and aliases value. An empty or damaged value gives a zero Proposal.
func DecodeProposal(value []byte) (m Proposal) {
	c := codec{buf: value, reading: true}
	if m.walk(&c); !c.done() {
		return Proposal{}
	}
	return m
}

// ProposalHead is DecodeProposal without the results and receipts.
func ProposalHead(value []byte) (m Proposal) {
	c := codec{buf: value, reading: true}
	if m.walkHead(&c); c.bad {
		return Proposal{}
	}
	return m
}
