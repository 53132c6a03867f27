package wire

import (
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// UsualWrite is the short form of a Request that sets or deletes one key of its sender's region. The
// token names no earlier restart, and its whole past has arrived. An Ack or a Reply answers it.
type UsualWrite struct {
	ID uint64
	// Deps covers the token's past. Era, Restart and Visited are as in a Request.
	Deps         stamp.Vector
	Era, Restart stamp.Time
	Visited      uint8
	// Until is as in a Request's Write.
	Until stamp.Time
	// The rest is as in a record.
	Version         stamp.Version
	Expires         stamp.Time
	Deletes, Packed bool
	Key, Value      []byte
}

// The bits of a UsualWrite's form, above those of Visited.
const (
	formDeletes = 1 << (stamp.MaxRegions + iota)
	formPacked
	// formRecovered says that an era and a restart follow.
	formRecovered
	forms
)

func (m *UsualWrite) walk(c *codec) {
	form := uint64(m.Visited)
	if m.Deletes {
		form |= formDeletes
	}
	if m.Packed {
		form |= formPacked
	}
	if m.Era|m.Restart != 0 {
		form |= formRecovered
	}
	if form = c.number(form, forms-1); c.reading {
		m.Visited, m.Deletes, m.Packed, m.Era, m.Restart = uint8(form), form&formDeletes != 0, form&formPacked != 0, 0, 0
	}
	c.fixed(&m.ID)
	c.version(&m.Version)
	c.vector(&m.Deps)
	c.time(&m.Expires)
	c.time(&m.Until)
	if form&formRecovered != 0 {
		c.time(&m.Era)
		c.time(&m.Restart)
	}
	c.bytes(&m.Key, keyspace.MaxKeyBytes)
	c.bytes(&m.Value, keyspace.MaxValueBytes)
	if m.Packed {
		c.packed(m.Value)
	}
}

// Record returns what it writes.
func (m *UsualWrite) Record() mvcc.Record {
	r := mvcc.Record{Version: m.Version, Expires: m.Expires, Value: m.Value, Packed: m.Packed}
	if m.Deletes {
		r.Flags = mvcc.Dead
	}
	return r
}

// SpellOut makes req the long form of m. It reuses req's list of keys.
func (m *UsualWrite) SpellOut(req *Request) {
	keys := req.Keys[:0]
	keys = append(keys, m.Key)
	*req = Request{}
	req.ID, req.Verb, req.Keys = m.ID, Write, keys
	req.Cut, req.Era, req.Restart, req.Visited = m.Deps, m.Era, m.Restart, m.Visited
	req.Write.Record, req.Write.Until, req.Write.Homebound = m.Record(), m.Until, true
}

// Ack is the short form of the Reply to a write that has committed.
type Ack struct {
	// These are as in a Reply.
	ID            uint64
	Safe, Restart stamp.Time
	Replica       uint8
	// Past is zero, unless another's entry stands for the write. It then covers what that depends on in other regions.
	Past stamp.Vector
}

func (m *Ack) walk(c *codec) {
	c.fixed(&m.ID)
	c.time(&m.Safe)
	c.time(&m.Restart)
	small(c, &m.Replica, NoLog+1)
	c.vector(&m.Past)
}

// Reply returns the long form of m.
func (m *Ack) Reply() Reply {
	return Reply{ID: m.ID, Safe: m.Safe, Restart: m.Restart, Replica: m.Replica, Past: m.Past}
}
