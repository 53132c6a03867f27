package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A journal is a manifest and a run of numbered segments. The manifest, and
// the header of each segment, is an envelope:
//
//	magic (8) | format (4) | length (4) | body | checksum of all that (8)
//
// Every format keeps this envelope, so that any release can tell a later
// format from damage. After its header, a segment holds one frame a batch:
//
//	length (4) | check of the length (4) | batch | chain (8)
const (
	// format rises with each release whose batches the one before cannot replay. Up to 2ca5181a it was 1, and in a58caa59 it was 2.
	format = 3

	manifestName  = "journal.manifest"
	manifestMagic = "WPJMANIF"
	segmentMagic  = "WPJSEGMT"

	envelopeHeadBytes = 16
	maxEnvelopeBytes  = 512
	sumBytes          = 8
	frameHeadBytes    = 8
	frameBytes        = frameHeadBytes + sumBytes

	fileMode = 0o600
	dirMode  = 0o700
)

var order = binary.LittleEndian

// position is a point between batches.
type position struct {
	Batches uint64 // how many came before, dropped ones included
	// Chain is a checksum of all of those, seeded with the journal's ID. Two
	// copies of a journal that went different ways never share one again.
	Chain uint64
}

func (p position) after(batch []byte) position {
	var both [16]byte
	order.PutUint64(both[:], p.Chain)
	order.PutUint64(both[8:], xxhash.Sum64(batch))
	return position{p.Batches + 1, xxhash.Sum64(both[:])}
}

type segmentHeader struct {
	ID, Number uint64
	Start      position
}

// manifest says what the segments should hold.
type manifest struct {
	ID uint64 // random
	// Former is set from a conversion until the next Open. It is the chain at which the journal had ended.
	Former uint64
	First  uint64 // earlier segments are dropped
	// Last is the newest segment known to be on the disk, and Synced a number
	// of batches known to be. The truth may be ahead of both.
	Last, Synced uint64

	Clean, AlwaysSynced, Failed bool

	// LossAt is the chain at the last Open that was not Whole, and LossEmpty
	// and LossDamaged what it reported. They stand until the chain moves on.
	LossAt                 uint64
	LossEmpty, LossDamaged bool
}

func segmentName(number uint64) string { return fmt.Sprintf("journal-%08d.log", number) }

func segmentNumber(name string) (number uint64, ok bool) {
	number, _ = strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(name, "journal-"), ".log"), 10, 63)
	return number, number > 0 && name == segmentName(number)
}

// seal wraps a struct of fixed size in an envelope.
func seal(magic string, format uint32, body any) []byte {
	b := order.AppendUint32([]byte(magic), format)
	b = order.AppendUint32(b, uint32(binary.Size(body)))
	b, err := binary.Append(b, order, body)
	if err != nil {
		panic(err)
	}
	return order.AppendUint64(b, xxhash.Sum64(b))
}

var errBadEnvelope = errors.New("its header is damaged")

// unseal reads the envelope that b starts with, and returns its size and format.
func unseal(b []byte, magic string, body any) (size int, found uint32, err error) {
	if len(b) < envelopeHeadBytes || string(b[:len(magic)]) != magic {
		return 0, 0, errBadEnvelope
	}
	found, length := order.Uint32(b[8:]), order.Uint32(b[12:])
	end := envelopeHeadBytes + int(min(length, maxEnvelopeBytes))
	if end+sumBytes > len(b) || order.Uint64(b[end:]) != xxhash.Sum64(b[:end]) {
		return 0, 0, errBadEnvelope
	}
	if found > format {
		return 0, 0, fmt.Errorf("%w, in format %d; this one reads up to format %d", ErrLaterFormat, found, format)
	}
	if n, err := binary.Decode(b[envelopeHeadBytes:end], order, body); err != nil || n != int(length) {
		return 0, 0, errBadEnvelope
	}
	return end + sumBytes, found, nil
}

// lengthCheck is one-to-one, and not zero for zero. Without it, a damaged
// length could pass for a batch that the end of the file cut short.
func lengthCheck(length uint32) uint32 { return ^(length * 0x9e3779b1) }

func appendFrameHead(b []byte, length int) []byte {
	return order.AppendUint32(order.AppendUint32(b, uint32(length)), lengthCheck(uint32(length)))
}

func appendFrame(b, batch []byte, chain uint64) []byte {
	return order.AppendUint64(append(appendFrameHead(b, len(batch)), batch...), chain)
}
