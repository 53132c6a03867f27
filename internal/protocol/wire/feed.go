package wire

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// The messages of package feed, which explains them. Their strings are their own.

// Position is a place in the feed. It follows every write that View shows, and every
// change that no write makes, such as an expiry, up to Swept.
type Position struct {
	View  stamp.Vector
	Swept stamp.Time
}

// Covers reports whether p is at or beyond o.
func (p *Position) Covers(o *Position) bool { return p.Swept >= o.Swept && p.View.Covers(&o.View) }

// Merge raises p to o.
func (p *Position) Merge(o *Position) {
	p.View.Merge(&o.View)
	p.Swept = max(p.Swept, o.Swept)
}

// Limit lowers p to o.
func (p *Position) Limit(o *Position) {
	p.View.Limit(&o.View)
	p.Swept = min(p.Swept, o.Swept)
}

// Topic is a key, or all the keys that begin with Name.
type Topic struct {
	Name   string
	Prefix bool
	// Ends says that only the deletes and expiries under a prefix are wanted.
	Ends bool
}

// ChangeKind says what a change has left of its key.
type ChangeKind uint8

// The kinds of change.
const (
	ChangeSet ChangeKind = iota
	ChangeDel
	ChangeExpired
	changeKinds
)

func (k ChangeKind) String() string { return [changeKinds]string{"set", "del", "expired"}[k] }

// KeyChange is one of a key.
type KeyChange struct {
	Key  string
	Kind ChangeKind
	// Version is that of the value, or of what has ended it.
	Version stamp.Version
	// Message is the value, if the key is a message's.
	Message string
}

// Changes were found together. Token covers them, and whoever is at At has heard of them.
type Changes struct {
	At    Position
	Token string
	// Era is the token's.
	Era  stamp.Time
	List []KeyChange
	// Replayed says that they come from a log, and so may have been sent before.
	Replayed bool
}

// Follow asks a node for changes. Its frame names a shard.
type Follow struct {
	// Hub says that it is for the hub, and not for the node's replica of that shard.
	Hub bool
	// Session names the follower's stream of these, and Seq counts them. With no Session, it only asks that Add be logged.
	Session, Seq uint64
	End          bool
	// Quick asks for more frequent progress, for a while.
	Quick bool
	// Add are to be replayed from From, once the node has come as far as Have.
	Add, Drop  []Topic
	From, Have Position
}

// Fed answers a session of Follows.
type Fed struct {
	Session, Seq uint64
	End          bool
	Changes      []Changes
	// Begun follow the Changes, and Through, unless zero, follows those.
	Begun   []Begun
	Through Position
}

// Begun says that the session has all changes of a topic after Since, and perhaps lacks earlier ones.
type Begun struct {
	Topic
	Since Position
	// Ask is one more than the Seq of the Follow that it answers, or zero if it tells of a gap.
	Ask uint64
}

const maxTokenBytes = 1 << 10

func (c *codec) position(p *Position) {
	c.vector(&p.View)
	c.time(&p.Swept)
}

func (c *codec) text(s *string, limit int) {
	if !c.reading {
		c.number(uint64(len(*s)), uint64(limit))
		c.buf = append(c.buf, *s...)
		return
	}
	var b []byte
	c.bytes(&b, limit)
	*s = string(b)
}

func (c *codec) topic(t *Topic) {
	c.flags(&t.Prefix, &t.Ends)
	c.text(&t.Name, keyspace.MaxKeyBytes)
}

func (m *Follow) walk(c *codec) {
	c.flags(&m.Hub, &m.End, &m.Quick)
	c.uint(&m.Session)
	c.uint(&m.Seq)
	for _, topics := range [...]*[]Topic{&m.Add, &m.Drop} {
		sized(c, topics)
		for i := range *topics {
			c.topic(&(*topics)[i])
		}
	}
	c.position(&m.From)
	c.position(&m.Have)
}

func (m *Fed) walk(c *codec) {
	c.flags(&m.End)
	c.uint(&m.Session)
	c.uint(&m.Seq)
	sized(c, &m.Changes)
	for i := range m.Changes {
		changes := &m.Changes[i]
		c.flags(&changes.Replayed)
		c.position(&changes.At)
		c.time(&changes.Era)
		c.text(&changes.Token, maxTokenBytes)
		sized(c, &changes.List)
		for j := range changes.List {
			change := &changes.List[j]
			small(c, &change.Kind, int(changeKinds))
			c.text(&change.Key, keyspace.MaxKeyBytes)
			c.version(&change.Version)
			c.text(&change.Message, keyspace.MaxMessageBytes)
		}
	}
	sized(c, &m.Begun)
	for i := range m.Begun {
		c.topic(&m.Begun[i].Topic)
		c.position(&m.Begun[i].Since)
		c.uint(&m.Begun[i].Ask)
	}
	c.position(&m.Through)
}
