package wire

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
)

// Frame is a frame of a journal, on its way to be replayed.
type Frame struct {
	// Message is set if the frame has been decoded, and then so is Shard.
	Message Message
	Shard   keyspace.Shard
	// Encoded is the whole frame. If that is malformed, it is the rest of the batch.
	Encoded []byte
	// uses has the dictionaries of the Message's packed values.
	uses []pack.ID
	// spare is where a Logged in this place of a list is decoded.
	spare *Logged
}

// Vet checks of a decoded frame what depends on those before it, which r has read.
func (r *Reader) Vet(f *Frame) error {
	if err := r.checkDictionaries(f.uses); err != nil {
		return fmt.Errorf("%w: %T: %w", ErrMalformed, f.Message, err)
	}
	return nil
}

// DecodeData appends the frames of a batch, with those decoded that carry entries or
// records. They are most of a journal, and mean the same whatever came before, so batches
// can be decoded in any order. The frames point into batch. It uses again the messages
// that it left in what is now spare capacity.
func DecodeData(frames []Frame, batch []byte) []Frame {
	var r Reader
	for len(batch) > 0 {
		k, size, err := header(batch)
		if err != nil {
			return append(frames, Frame{Encoded: batch})
		}
		f := Frame{Encoded: batch[:headerBytes+size]}
		if len(frames) < cap(frames) {
			f.spare = frames[:len(frames)+1][len(frames)].spare
		}
		if k == kindLogged {
			if f.spare == nil {
				f.spare = new(Logged)
			}
			r.messages[k] = f.spare
		}
		if k == kindLogged || k == kindState {
			// After an error it stays encoded, and fails again when its turn comes.
			f.Shard, f.Message, _, _ = r.Next(f.Encoded)
			f.uses, r.c.uses, r.messages[k] = r.c.uses, nil, nil
		}
		frames, batch = append(frames, f), batch[len(f.Encoded):]
	}
	return frames
}

// AppendForeseen appends the sound frames of a batch at which SkipData stops.
func AppendForeseen(dst, batch []byte) []byte {
	for {
		batch = SkipData(batch)
		_, size, err := header(batch)
		if err != nil {
			return dst
		}
		dst, batch = append(dst, batch[:headerBytes+size]...), batch[headerBytes+size:]
	}
}
