package pack

import (
	"encoding/binary"
	"os"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// codec is for the trial in journal/compression.md: "none", "uncached", "huff" or "zstd".
var codec = os.Getenv("WP_CODEC")

// trial has what the other codecs keep for a dictionary.
type trial struct {
	encoders, decoders sync.Pool
	table              *huff0.Scratch
}

// trialContent makes a dictionary's content from the common runs.
func trialContent(runs []byte, samples [][]byte) []byte {
	switch d := s2.MakeDict(runs, nil); {
	case d == nil:
	case codec == "zstd":
		content, _ := zstd.BuildDict(zstd.BuildDictOptions{ID: 1, History: runs, Contents: samples[:min(len(samples), 48)], Offsets: [3]int{1, 4, 8}, Level: zstd.SpeedFastest})
		return content
	case codec == "huff":
		var all []byte
		for b := range 256 {
			all = append(all, byte(b))
		}
		for _, s := range samples {
			all = append(all, d.Encode(nil, s)...)
		}
		var h huff0.Scratch
		_, _, _ = huff0.Compress1X(all[:min(len(all), huff0.BlockSizeMax)], &h)
		return append(h.OutTable, runs...)
	}
	return runs
}

func (d *dictionary) prepareTrial() {
	if codec == "huff" {
		var runs []byte
		d.table, runs, _ = huff0.ReadTable(d.content, nil)
		d.s2 = s2.MakeDict(runs, nil)
	}
}

func (d *dictionary) inTrial() bool { return codec == "zstd" || codec == "huff" && d.id != 0 }

func (d *dictionary) trialPack(buf, value []byte) []byte {
	buf = binary.AppendUvarint(buf, uint64(len(value)))
	if codec == "huff" {
		type state struct {
			huff0.Scratch
			block []byte
		}
		h, ok := d.encoders.Get().(*state)
		if !ok {
			h = &state{Scratch: huff0.Scratch{Reuse: huff0.ReusePolicyMust}}
			h.TransferCTable(d.table)
		}
		defer d.encoders.Put(h)
		h.block = d.s2.Encode(h.block, value)
		out, _, err := huff0.Compress1X(h.block, &h.Scratch)
		if err != nil {
			out = value
		}
		return append(buf, out...)
	}
	e, ok := d.encoders.Get().(*zstd.Encoder)
	if !ok {
		options := []zstd.EOption{
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false),
			zstd.WithSingleSegment(true), zstd.WithWindowSize(MaxBytes), zstd.WithEncoderConcurrency(1),
		}
		if d.id != 0 {
			options = append(options, zstd.WithEncoderDict(d.content))
		}
		e, _ = zstd.NewWriter(nil, options...)
	}
	defer d.encoders.Put(e)
	return e.EncodeAll(value, buf)
}

func (d *dictionary) trialExpand(value, packed []byte) (err error) {
	_, n := binary.Uvarint(packed[idBytes:])
	packed = packed[idBytes+n:]
	if codec == "huff" {
		type state struct {
			*huff0.Decoder
			block []byte
		}
		h, ok := d.decoders.Get().(*state)
		if !ok {
			h = &state{d.table.Decoder(), make([]byte, 0, MaxBytes)}
		}
		defer d.decoders.Put(h)
		if packed, err = h.Decompress1X(h.block, packed); err == nil {
			_, err = d.s2.Decode(value, packed)
		}
		return err
	}
	type state struct {
		*zstd.Decoder
		room []byte
	}
	z, ok := d.decoders.Get().(*state)
	if !ok {
		options := []zstd.DOption{zstd.WithDecoderConcurrency(1)}
		if d.id != 0 {
			options = append(options, zstd.WithDecoderDicts(d.content))
		}
		z = &state{room: make([]byte, 0, 2*MaxBytes)}
		z.Decoder, _ = zstd.NewReader(nil, options...)
	}
	defer d.decoders.Put(z)
	out, err := z.DecodeAll(packed, z.room)
	copy(value, out)
	return err
}
