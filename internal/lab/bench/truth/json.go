package truth

import (
	"bytes"
	"encoding/hex"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/fares"
)

// A Value in JSON is an object whose first field has the checksum and the header, in hex.
const (
	jsonStart  = `{"etag":"`
	jsonSumEnd = len(jsonStart) + 2*sumBytes
)

// EncodeJSON is Encode for a JSON document of about size bytes.
func (v Value) EncodeJSON(room []byte, key string, size int, seed uint64) []byte {
	var scratch [256]byte
	b := hex.AppendEncode(append(room[:0], jsonStart...), v.appendHeader(scratch[:sumBytes]))
	b = append(fares.AppendFields(append(b, '"'), size, seed), '}')
	hex.Encode(b[len(jsonStart):], le.AppendUint64(scratch[:0], jsonChecksum(key, b)))
	return b
}

func decodeJSON(room Past, key string, b []byte) (Value, bool) {
	var scratch [256]byte
	etag, _, _ := bytes.Cut(b[len(jsonStart):], []byte(`"`))
	header, err := hex.AppendDecode(scratch[:0], etag)
	if err != nil || len(header) < headerBytes || le.Uint64(header) != jsonChecksum(key, b) {
		return Value{}, false
	}
	return readHeader(room, header)
}

func jsonChecksum(key string, b []byte) uint64 {
	return xxhash.Sum64String(key) ^ xxhash.Sum64(b[jsonSumEnd:])
}
