package disk

// Images is what a node has for its images: the files of settled records that its journal names.
type Images struct {
	due []ImageWrite
	// unwritten is the size of the blocks that are due, or were taken and not given back.
	unwritten int64
	spare     [][]byte
	// Room is how much may be unwritten before copies and checkpoints wait. Zero is no limit.
	Room int64
}

// ImageWrite is the next thing to do to an image. Its first one creates it, and has a Block.
type ImageWrite struct {
	Name uint64
	// Exactly one of the rest is set. Finish syncs the image, and Abandon deletes it.
	Block           []byte
	Finish, Abandon bool
}

// Add queues a write.
func (q *Images) Add(w ImageWrite) {
	q.due, q.unwritten = append(q.due, w), q.unwritten+int64(len(w.Block))
}

// Due reports whether Take would return any.
func (q *Images) Due() bool { return len(q.due) > 0 }

// Behind reports whether the disk has yet to take so much that no more should be made.
func (q *Images) Behind() bool { return q.Room > 0 && q.unwritten >= q.Room }

// Take returns the writes that are due, in order. Each must be given to Done.
func (q *Images) Take() (writes []ImageWrite) {
	writes, q.due = q.due, nil
	return writes
}

// Done takes back a write that has been made.
func (q *Images) Done(w *ImageWrite) {
	if q.unwritten -= int64(len(w.Block)); w.Block != nil {
		q.spare = append(q.spare, w.Block)
	} else {
		q.spare = nil // no more may come for an hour
	}
}

// Buffer returns memory for a Block, or nil.
func (q *Images) Buffer() (b []byte) {
	if n := len(q.spare); n > 0 {
		b, q.spare[n-1], q.spare = q.spare[n-1], nil, q.spare[:n-1]
	}
	return b
}
