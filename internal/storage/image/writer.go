package image

import (
	"errors"
	"fmt"
	"os"

	"github.com/waypoint-cache/waypoint/internal/shared/sysio"
	"github.com/waypoint-cache/waypoint/internal/storage/direct"
	"github.com/waypoint-cache/waypoint/internal/storage/durable"
)

// Writer makes an image. The disk takes one transfer while it fills the next. End it with Finish or Abandon.
type Writer struct {
	dir       *Dir
	file      *os.File
	name, sum uint64
	// filling goes at offset. Spare is with the disk until written has its outcome.
	filling, spare []byte
	offset         int64
	written        chan error
}

// Create begins an image.
func (d *Dir) Create(name uint64) (*Writer, error) {
	f, err := os.OpenFile(d.Path(name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return nil, err
	}
	direct.PassCacheBy(f)
	w := &Writer{dir: d, file: f, name: name, filling: append(direct.NewTransfer()[:0], head(format)...), spare: direct.NewTransfer(), written: make(chan error, 1)}
	w.written <- nil
	return w, nil
}

// Append adds a block that is not empty.
func (w *Writer) Append(content []byte) error {
	if len(content) > maxBlockBytes {
		return fmt.Errorf("a block of %d bytes is over the limit of %d", len(content), maxBlockBytes)
	}
	var blockHead [blockHeadBytes]byte
	length, sum := uint32(len(content)), checksum(w.name, w.offset+int64(len(w.filling)), content)
	order.PutUint32(blockHead[:], length)
	order.PutUint32(blockHead[4:], lengthCheck(length))
	order.PutUint64(blockHead[8:], sum)
	w.sum += sum
	return errors.Join(w.add(blockHead[:]), w.add(content))
}

func (w *Writer) add(data []byte) error {
	for len(data) > 0 {
		n := min(len(data), direct.TransferBytes-len(w.filling))
		w.filling, data = append(w.filling, data[:n]...), data[n:]
		if len(w.filling) == direct.TransferBytes {
			if err := w.transfer(); err != nil {
				return err
			}
		}
	}
	return nil
}

// transfer waits for the last one, and begins the next.
func (w *Writer) transfer() error {
	err := <-w.written
	full, offset := w.filling, w.offset
	w.filling, w.spare, w.offset = w.spare[:0], full, offset+int64(len(full))
	if err != nil {
		w.written <- err
		return err
	}
	go func() {
		err := sysio.WriteAt(w.file, full, offset)
		w.dir.bytes.Add(int64(len(full)))
		w.written <- err
	}()
	return nil
}

// Finish makes the image survive a loss of power, and returns its Sum.
func (w *Writer) Finish() (sum uint64, err error) {
	w.filling = append(w.filling, make([]byte, alignUp(len(w.filling))-len(w.filling))...)
	_ = w.transfer() // the next line has its error too
	if err = <-w.written; err == nil {
		err = sysio.Sync(w.file, w.offset)
	}
	if err = errors.Join(err, w.close()); err == nil {
		err = durable.Sync(w.dir.path)
	}
	return w.sum, err
}

// Abandon deletes the image.
func (w *Writer) Abandon() error {
	return errors.Join(<-w.written, w.close(), w.dir.Remove(w.name))
}

func (w *Writer) close() error {
	direct.Recycle(w.filling)
	direct.Recycle(w.spare)
	return w.file.Close()
}
