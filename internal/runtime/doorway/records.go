package doorway

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/transport/socket"
)

// A record is its kind, its channel, the length of its body, and that body.
const (
	headerBytes = 9
	// maxBodyBytes is above what a node sends one caller at once.
	maxBodyBytes = 4 * keyspace.MaxReadBytes
	// keptBytes is the largest buffer that a Batch holds on to.
	keptBytes = 2 << 20
)

// ErrMalformed means that the other end sent something that is not due.
var ErrMalformed = errors.New("malformed record for a door")

// Batch gathers records. The zero Batch is ready.
type Batch struct {
	bytes []byte
	// taken is how many of those have left.
	taken int
}

// Put adds a record.
func (b *Batch) Put(kind Kind, channel uint32, body []byte) {
	b.bytes = binary.LittleEndian.AppendUint32(append(b.bytes, byte(kind)), channel)
	b.bytes = append(binary.LittleEndian.AppendUint32(b.bytes, uint32(len(body))), body...)
}

// PutJSON adds one whose body is a value of this program's own.
func (b *Batch) PutJSON(kind Kind, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("doorway: %T has no JSON: %v", value, err))
	}
	b.Put(kind, 0, body)
}

// Len returns how many bytes wait.
func (b *Batch) Len() int { return len(b.bytes) - b.taken }

// Take removes up to so many, which are good until the next Put.
func (b *Batch) Take(most int) []byte {
	taken := b.bytes[b.taken:][:min(most, b.Len())]
	switch b.taken += len(taken); {
	case b.Len() == 0 && cap(b.bytes) <= keptBytes:
		b.bytes, b.taken = b.bytes[:0], 0
	case b.taken >= b.Len():
		b.bytes, b.taken = slices.Clone(b.bytes[b.taken:]), 0
	}
	return taken
}

// QueueOn moves them all to a connection, for its next Flush.
func (b *Batch) QueueOn(conn *socket.Conn) {
	buffer := socket.NewBuffer()
	buffer.B = append(buffer.B, b.Take(b.Len())...)
	conn.Queue(buffer)
}

// Split passes each whole record of data to take, which must not keep its body.
func Split(data []byte, take func(kind Kind, channel uint32, body []byte) error) (used int, err error) {
	for err == nil && len(data)-used >= headerBytes {
		record := data[used:]
		size := int(binary.LittleEndian.Uint32(record[5:]))
		if size > maxBodyBytes {
			return used, ErrMalformed
		} else if size > len(record)-headerBytes {
			break
		}
		used += headerBytes + size
		err = take(Kind(record[0]), binary.LittleEndian.Uint32(record[1:]), record[headerBytes:][:size])
	}
	return used, err
}
