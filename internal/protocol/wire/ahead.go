package wire

import (
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/storage/pack"
	"github.com/waypoint-cache/waypoint/internal/storage/prefetch"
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

// Stretch is some consecutive batches of a journal. It is used again and again, and so
// are its messages.
type Stretch struct {
	Frames []Frame
}

// Decode appends the frames of a batch, with those decoded that carry entries or records.
// They are most of a journal, and mean the same whatever came before, so stretches can be
// decoded in any order. The frames point into batch.
func (s *Stretch) Decode(batch []byte) {
	var r Reader
	for len(batch) > 0 {
		k, size, err := header(batch)
		if err != nil {
			s.Frames = append(s.Frames, Frame{Encoded: batch})
			return
		}
		f := Frame{Encoded: batch[:headerBytes+size]}
		if n := len(s.Frames); n < cap(s.Frames) {
			f.spare = s.Frames[:n+1][n].spare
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
		s.Frames, batch = append(s.Frames, f), batch[len(f.Encoded):]
	}
}

// Expect fetches what the frames after the ith will need, which another core has
// written. Each step needs what the one before it has fetched.
func (s *Stretch) Expect(i int) {
	const step = 4
	logged := func(steps int) *Logged {
		m, _ := s.Frames[min(i+steps*step, len(s.Frames)-1)].Message.(*Logged)
		return m
	}
	if m := logged(3); m != nil {
		prefetch.Value(m)
	}
	if m := logged(2); m != nil {
		prefetch.Slice(m.Run.Entries)
	}
	if m := logged(1); m != nil {
		for _, e := range m.Run.Entries {
			e.Expect()
		}
	} else if i+step < len(s.Frames) {
		prefetch.Slice(s.Frames[i+step].Encoded[:1])
	}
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
