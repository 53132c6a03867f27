package token

import (
	"bytes"
	"encoding/binary"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// MessageStamp is what a server gives a queue's message, to fix the versions of its writes.
type MessageStamp struct {
	Cluster uint32
	// Time lies above its sender's past, and below whatever follows that.
	Time stamp.Time
	// Name tells it from other stamps of that time.
	Name uint64
}

// Its text is messagePrefix, and then base64 of cluster (4 bytes), time (8), name (8) and a token's checksum.
const (
	messagePrefix = "m"
	messageBytes  = 20
)

// Append appends the stamp's text to dst.
func (m MessageStamp) Append(dst []byte) []byte {
	b := binary.LittleEndian.AppendUint32(make([]byte, 0, messageBytes+sumBytes), m.Cluster)
	b = binary.LittleEndian.AppendUint64(b, uint64(m.Time))
	b = binary.LittleEndian.AppendUint64(b, m.Name)
	return encoding.AppendEncode(append(dst, messagePrefix...), binary.LittleEndian.AppendUint32(b, checksum(b)))
}

func (m MessageStamp) String() string { return string(m.Append(nil)) }

// FindMessageStamp returns a cluster's stamp from among those that a text joins with dots.
func FindMessageStamp(cluster uint32, text []byte) (_ MessageStamp, found bool) {
	for _, part := range bytes.SplitN(text, []byte{'.'}, MaxClusters) {
		if m, ok := parseMessageStamp(part); ok && m.Cluster == cluster {
			return m, true
		}
	}
	return MessageStamp{}, false
}

func parseMessageStamp(text []byte) (m MessageStamp, ok bool) {
	var b [messageBytes + sumBytes]byte
	text, ok = bytes.CutPrefix(text, []byte(messagePrefix))
	if !ok || len(text) != encoding.EncodedLen(len(b)) {
		return m, false
	}
	if _, err := encoding.Decode(b[:], text); err != nil || checksum(b[:messageBytes]) != binary.LittleEndian.Uint32(b[messageBytes:]) {
		return m, false
	}
	m = MessageStamp{binary.LittleEndian.Uint32(b[:]), stamp.Time(binary.LittleEndian.Uint64(b[4:])), binary.LittleEndian.Uint64(b[12:])}
	return m, m.Time > 0 && m.Time < 1<<timeBits
}
