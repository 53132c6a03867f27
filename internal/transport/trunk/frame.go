package trunk

import (
	"encoding/binary"
	"math"
)

// header begins each frame on a lane. Size bytes of a chunk follow it.
type header struct {
	size uint16
	// urgent asks for an acknowledgement at once.
	urgent bool
	// received counts the chunks and pings that the sender has had on this lane.
	received uint32
	// epoch is the session that the rest is about.
	epoch uint32
	// seq numbers the chunk, from 1. It may also be ackOnly or ping.
	seq uint64
	// consumed is how many bytes of the session the sender's Handler has taken.
	consumed uint64
	// credit is how far beyond that the sender will hold the stream.
	credit uint32
}

const (
	headerBytes = 32
	urgentFlag  = 1

	ackOnly = 0
	ping    = math.MaxUint64
)

func (h header) appendTo(b []byte) []byte {
	le := binary.LittleEndian
	var flags uint16
	if h.urgent {
		flags = urgentFlag
	}
	b = le.AppendUint16(le.AppendUint16(b, h.size), flags)
	b = le.AppendUint32(le.AppendUint32(b, h.received), h.epoch)
	return le.AppendUint32(le.AppendUint64(le.AppendUint64(b, h.seq), h.consumed), h.credit)
}

func parseHeader(b []byte) header {
	le := binary.LittleEndian
	return header{
		size: le.Uint16(b), urgent: le.Uint16(b[2:])&urgentFlag != 0, received: le.Uint32(b[4:]), epoch: le.Uint32(b[8:]),
		seq: le.Uint64(b[12:]), consumed: le.Uint64(b[20:]), credit: le.Uint32(b[28:]),
	}
}
