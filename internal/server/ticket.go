package server

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/stamp"
)

// A ticket's text is URL-safe base64 of a format byte, the version's random
// part, its times as varints, and a CRC-32. That also covers the cluster and the
// key, so a ticket is good only for the miss that it came from.
const (
	ticketFormat = 1
	ticketHeader = 9
)

var errTicket = errors.New("ERR the ticket is damaged, or is for another key or cluster; pass the one that WP.LOAD gave for this key")

func ticketTimes(t *node.Ticket) []*stamp.Time {
	times := []*stamp.Time{&t.Beat.Time, &t.At}
	for r := range t.Seen {
		times = append(times, &t.Seen[r])
	}
	return times
}

func ticketSum(body []byte, cluster uint32, key []byte) uint32 {
	return crc32.Update(crc32.Update(cluster, crc32.IEEETable, key), crc32.IEEETable, body)
}

func appendTicket(dst []byte, t *node.Ticket, cluster uint32, key []byte) []byte {
	b := binary.LittleEndian.AppendUint64([]byte{ticketFormat}, t.Beat.Rand)
	for _, at := range ticketTimes(t) {
		b = binary.AppendVarint(b, int64(*at))
	}
	return base64.RawURLEncoding.AppendEncode(dst, binary.LittleEndian.AppendUint32(b, ticketSum(b, cluster, key)))
}

func parseTicket(text []byte, cluster uint32, key []byte) (t node.Ticket, err error) {
	b, err := base64.RawURLEncoding.Strict().AppendDecode(nil, text)
	end := len(b) - crc32.Size
	if err != nil || end < ticketHeader || b[0] != ticketFormat || binary.LittleEndian.Uint32(b[end:]) != ticketSum(b[:end], cluster, key) {
		return t, errTicket
	}
	t.Beat.Rand, b = binary.LittleEndian.Uint64(b[1:]), b[ticketHeader:end]
	for _, at := range ticketTimes(&t) {
		v, n := binary.Varint(b)
		if *at = stamp.Time(v); n <= 0 || *at < -stamp.Never || *at > stamp.Never {
			return t, errTicket
		}
		b = b[n:]
	}
	if len(b) > 0 {
		return t, errTicket
	}
	return t, nil
}
