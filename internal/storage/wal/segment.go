package wal

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
)

// ending is how the readable part of a segment ends.
type ending int

const (
	intact ending = iota
	// torn is what an interrupted write leaves: the file ends too soon, or has
	// only zeros from there on.
	torn
	damaged
)

// segmentReader parses one segment. Only the input's own errors, a later
// format and errors from replay are errors; bad bytes are an ending.
type segmentReader struct {
	in    *bufio.Reader
	size  int64
	good  int64 // bytes that have been found sound
	batch []byte
}

func newSegmentReader(in io.Reader, size int64) *segmentReader {
	const bufferBytes = 256 << 10
	return &segmentReader{in: bufio.NewReaderSize(in, int(min(max(size, maxEnvelopeBytes), bufferBytes))), size: size}
}

func (r *segmentReader) header() (h segmentHeader, end ending, err error) {
	b, err := r.in.Peek(int(min(r.size, maxEnvelopeBytes)))
	if err != nil {
		return h, damaged, err
	}
	n, _, err := unseal(b, segmentMagic, &h)
	switch {
	case errors.Is(err, errBadEnvelope) && len(b) < len(seal(segmentMagic, format, h)):
		return h, torn, nil
	case errors.Is(err, errBadEnvelope):
		end, err = r.tornIfZeros()
		return h, end, err
	case err != nil:
		return h, damaged, err
	}
	r.good = int64(n)
	_, err = r.in.Discard(n)
	return h, intact, err
}

// frames gives each sound batch to replay, with the position after it.
func (r *segmentReader) frames(at position, replay func(batch []byte, after position) error) (ending, error) {
	var head [frameHeadBytes]byte
	for r.good < r.size {
		room := r.size - r.good - frameBytes
		if room < 0 {
			return torn, nil
		}
		if _, err := io.ReadFull(r.in, head[:]); err != nil {
			return damaged, err
		}
		length := order.Uint32(head[:])
		if order.Uint32(head[4:]) != lengthCheck(length) || length > MaxBatchBytes {
			return r.tornIfZeros()
		}
		if int64(length) > room {
			return torn, nil
		}
		r.batch = slices.Grow(r.batch[:0], int(length)+sumBytes)[:length+sumBytes]
		if _, err := io.ReadFull(r.in, r.batch); err != nil {
			return damaged, err
		}
		batch, chain := r.batch[:length:length], order.Uint64(r.batch[length:])
		at = at.after(batch)
		switch chain {
		case at.Chain:
		case 0:
			return r.tornIfZeros()
		default:
			return damaged, nil
		}
		if err := replay(batch, at); err != nil {
			return intact, err
		}
		r.good += frameBytes + int64(length)
	}
	return intact, nil
}

// tornIfZeros reads the rest of the file.
func (r *segmentReader) tornIfZeros() (ending, error) {
	for block := make([]byte, 4096); ; {
		n, err := r.in.Read(block)
		switch {
		case bytes.Count(block[:n], []byte{0}) < n:
			return damaged, nil
		case errors.Is(err, io.EOF):
			return torn, nil
		case err != nil:
			return damaged, err
		}
	}
}
