package wire

// CutBatch splits a journal's frames into a batch of about maxBytes at most, and
// the rest. A crash may come between two batches, so a Meta is never parted from
// the frames before it, which it describes.
func CutBatch(frames []byte, maxBytes int) (batch, rest []byte) {
	if len(frames) <= maxBytes {
		return frames, nil
	}
	for end := 0; ; {
		k, size, err := header(frames[end:])
		if err != nil {
			return frames, nil
		}
		if end >= maxBytes && k != kindMeta {
			return frames[:end], frames[end:]
		}
		end += headerBytes + size
	}
}
