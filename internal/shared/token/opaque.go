package token

import "encoding/binary"

// opaqueFormat is a format that no release will use.
const opaqueFormat = 0xff

// Opaque returns a well-formed token that only names n. Parse reports it as
// ErrFormat, so clients carry it without looking inside. It is for fakes.
func Opaque(n uint64) string {
	body := make([]byte, headerBytes)
	body[0] = opaqueFormat
	binary.LittleEndian.PutUint64(body[1:], n)
	return encoding.EncodeToString(binary.LittleEndian.AppendUint32(body, checksum(body)))
}
