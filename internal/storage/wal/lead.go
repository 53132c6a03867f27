package wal

import "iter"

const (
	// leadBytes is two seconds of the busiest node's appends. The page cache can
	// hold that much, so the disk is read only once.
	leadBytes = 64 << 20
	// leadStepBytes is how far the leading reader goes at a time.
	leadStepBytes = 256 << 10
)

// replayBehind is replay, with a second reader that shows foresee what is to come.
func (s *survey) replayBehind(foresee func([]byte), replay func([]byte) error) error {
	if foresee == nil {
		return s.replay(replay)
	}
	scout := *s
	scout.sought = nil
	lead := 0
	advance, stop := iter.Pull(func(yield func(struct{}) bool) {
		// An error only ends the foresight. Reporting one is left to the other reader.
		_ = scout.replay(func(batch []byte) error {
			foresee(batch)
			lead += frameBytes + len(batch)
			if lead >= leadBytes && !yield(struct{}{}) {
				return ErrClosed
			}
			return nil
		})
	})
	defer stop()
	return s.replay(func(batch []byte) error {
		if lead < leadBytes-leadStepBytes {
			advance()
		}
		lead -= frameBytes + len(batch)
		return replay(batch)
	})
}
