package jsonrows

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/waypoint-cache/waypoint/internal/transfer"
)

var errDamaged = errors.New(`the row does not match its "crc32", so it has been damaged`)

// checksum covers what an export keeps of a row: its key, value, deadline and any dispute or type.
func checksum(row *transfer.Row) uint32 {
	head := binary.AppendVarint(nil, row.Expires.UnixMilli())
	head = append(binary.AppendUvarint(head, uint64(len(row.Key))), row.Key...)
	if row.Disputed {
		head = append([]byte{'?'}, head...)
	}
	if row.Decided {
		head = append([]byte(row.Type.String()), head...)
	}
	return crc32.Update(crc32.ChecksumIEEE(head), crc32.IEEETable, row.Value)
}
