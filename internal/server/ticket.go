package server

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
)

// A ticket's text is URL-safe base64 of a format byte, the version's random
// part, its times and its revision as varints, any replaced version, and a CRC-32. That also covers the
// cluster and the key, so a ticket is good only for the miss that it came from.
// A "!" before it asks for the primary's row.
const (
	ticketFormat = 2
	ticketHeader = 9
)

var errTicket = errors.New("ERR the ticket is damaged, or is for another key or cluster; pass the one that WP.LOAD gave for this key")

var errRowTime = errors.New("ERR WP.FILL no longer takes a time in place of a ticket; send WP.LOAD before you read the row, " +
	"or upgrade the client and give Warm the keys and a loader")

func ticketSum(body []byte, cluster uint32, key []byte) uint32 {
	return crc32.Update(crc32.Update(cluster, crc32.IEEETable, key), crc32.IEEETable, body)
}

// ticketFor returns the text of the ticket that a load got.
func ticketFor(op *gateway.Op) (text []byte) {
	if op.NeedsPrimary() {
		text = append(text, '!')
	}
	return appendTicket(text, &op.Results[0].Ticket, op.Token.Cluster, op.Keys[0])
}

func appendTicket(dst []byte, t *gateway.Ticket, cluster uint32, key []byte) []byte {
	b := binary.LittleEndian.AppendUint64([]byte{ticketFormat}, t.Miss.Version.Rand)
	times := []stamp.Time{t.At, t.Miss.Version.Time, t.Miss.Through}
	for log := range stamp.Log(stamp.MaxLogs) {
		times = append(times, t.Miss.Seen.At(log))
	}
	for _, at := range times {
		b = binary.AppendUvarint(b, uint64(at))
	}
	b = binary.AppendUvarint(b, uint64(t.Miss.Revision))
	if replaced := t.Miss.Replaced; replaced.Time != 0 {
		b = binary.AppendUvarint(binary.LittleEndian.AppendUint64(b, replaced.Rand), uint64(replaced.Time))
	}
	return base64.RawURLEncoding.AppendEncode(dst, binary.LittleEndian.AppendUint32(b, ticketSum(b, cluster, key)))
}

func parseTicket(text []byte, cluster uint32, key []byte) (t gateway.Ticket, err error) {
	if bytes.ContainsAny(text, "@~") {
		return t, errRowTime
	}
	b, err := base64.RawURLEncoding.Strict().AppendDecode(nil, bytes.TrimPrefix(text, []byte{'!'}))
	end := len(b) - crc32.Size
	if err != nil || end < ticketHeader || b[0] != ticketFormat || binary.LittleEndian.Uint32(b[end:]) != ticketSum(b[:end], cluster, key) {
		return t, errTicket
	}
	random, b := binary.LittleEndian.Uint64(b[1:]), b[ticketHeader:end]
	var times [3 + stamp.MaxLogs]stamp.Time
	for i := range times {
		v, n := binary.Uvarint(b)
		if n <= 0 || v > uint64(stamp.Never) {
			return t, errTicket
		}
		times[i], b = stamp.Time(v), b[n:]
	}
	revision, n := binary.Uvarint(b)
	if n <= 0 {
		return t, errTicket
	}
	replaced, ok := parseReplaced(b[n:], times[1])
	if !ok {
		return t, errTicket
	}
	t.At, t.Miss = times[0], &mvcc.Miss{Version: stamp.Version{Time: times[1], Rand: random}, Through: times[2], Revision: mvcc.Revision(revision)}
	t.Miss.Replaced = replaced
	for log, at := range times[3:] {
		t.Miss.Seen.Raise(stamp.Log(log), at)
	}
	return t, nil
}

// parseReplaced reads the end of a ticket, which is empty or a version of up to the given time.
func parseReplaced(b []byte, latest stamp.Time) (_ stamp.Version, ok bool) {
	if len(b) <= 8 {
		return stamp.Version{}, len(b) == 0
	}
	at, n := binary.Uvarint(b[8:])
	return stamp.Version{Time: stamp.Time(at), Rand: binary.LittleEndian.Uint64(b)}, 8+n == len(b) && at <= uint64(latest)
}
