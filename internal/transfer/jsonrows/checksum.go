package jsonrows

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/waypoint-cache/waypoint/internal/transfer"
)

var errDamaged = errors.New(`the row does not match its "crc32", so it has been damaged`)

// checksum covers what an export keeps of a row: its key, value, deadline and marks.
func checksum(row *transfer.Row, m marks) uint32 {
	head := []byte(m.Kind + m.Type)
	if m.Disputed {
		head = append(head, '?')
	}
	head = binary.AppendVarint(head, row.Expires.UnixMilli())
	head = append(binary.AppendUvarint(head, uint64(len(row.Key))), row.Key...)
	return crc32.Update(crc32.ChecksumIEEE(head), crc32.IEEETable, row.Value)
}
