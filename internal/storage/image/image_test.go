package image

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
	"github.com/waypoint-cache/waypoint/internal/storage/direct"
)

// blocks end before, at and after the ends of transfers.
var blocks = [][]byte{
	{1}, bytes.Repeat([]byte{2}, direct.TransferBytes-headBytes-2*blockHeadBytes-1), bytes.Repeat([]byte{3}, 2*direct.TransferBytes+5), {4, 4},
}

func write(t *testing.T, d *Dir, name uint64) (sum uint64) {
	t.Helper()
	w := testutil.Must(d.Create(name))
	for _, block := range blocks {
		testutil.NoError(t, w.Append(block))
	}
	return testutil.Must(w.Finish())
}

// read returns the first byte of each block that comes back.
func read(t *testing.T, d *Dir, name uint64) (got []byte, sum uint64, err error) {
	t.Helper()
	r := d.Open(name)
	for block := r.Next(); block != nil; block = r.Next() {
		if got = append(got, block[0]); !bytes.Equal(block, blocks[block[0]-1]) {
			t.Errorf("block %d has changed", block[0])
		}
	}
	sum, err = r.Close()
	return got, sum, err
}

func TestOnlyAWholeImageHasItsSum(t *testing.T) {
	d := testutil.Must(OpenDir(t.TempDir()))
	want := write(t, d, 7)
	whole := testutil.Must(os.ReadFile(d.Path(7)))
	flip := func(at int) []byte {
		b := bytes.Clone(whole)
		b[at] ^= 0x40
		return b
	}
	for _, c := range []struct {
		what      string
		file, got []byte
	}{
		{"whole", whole, []byte{1, 2, 3, 4}},
		{"with a damaged head", flip(9), []byte{1, 2, 3, 4}},
		{"with damaged content", flip(direct.TransferBytes + 99), []byte{1, 2, 4}},
		{"with a damaged checksum", flip(headBytes + 8), []byte{2, 3, 4}},
		{"with a damaged length", flip(direct.TransferBytes), []byte{1, 2}},
		{"cut between blocks", whole[:direct.TransferBytes], []byte{1, 2}},
		{"cut in a block", whole[:2*direct.TransferBytes+1], []byte{1, 2}},
		{"empty", nil, nil},
	} {
		testutil.NoError(t, os.WriteFile(d.Path(7), c.file, fileMode))
		got, sum, err := read(t, d, 7)
		if err != nil || !bytes.Equal(got, c.got) || (sum == want) != (len(got) == len(blocks)) {
			t.Errorf("%s, it gives %v and %x for %x, with %v", c.what, got, sum, want, err)
		}
	}
	testutil.NoError(t, os.WriteFile(d.Path(8), whole, fileMode))
	for _, name := range []uint64{8, 9} {
		if got, sum, err := read(t, d, name); got != nil || sum != 0 || err != nil {
			t.Errorf("image %d, which is another or none, gives %v and %x, with %v", name, got, sum, err)
		}
	}
}

func TestALaterFormatIsNoDamage(t *testing.T) {
	d := testutil.Must(OpenDir(t.TempDir()))
	testutil.NoError(t, os.WriteFile(d.Path(1), head(format+1), fileMode))
	if _, _, err := read(t, d, 1); !errors.Is(err, ErrLaterFormat) {
		t.Errorf("got %v", err)
	}
}

func TestADirectoryKnowsItsSize(t *testing.T) {
	path := t.TempDir()
	testutil.NoError(t, os.WriteFile(path+"/journal-1.image", []byte("another's"), fileMode))
	d := testutil.Must(OpenDir(path))
	write(t, d, 1)
	size := d.Bytes()
	write(t, d, 2)
	write(t, d, 3)
	w := testutil.Must(d.Create(4))
	testutil.NoError(t, errors.Join(w.Append(blocks[2]), w.Abandon(), d.Remove(1, 5)))
	testutil.Must(d.SetAside([]uint64{3}))
	if again := testutil.Must(OpenDir(path)); d.Bytes() != size || again.Bytes() != size || !slices.Equal(testutil.Must(d.List()), []uint64{2}) {
		t.Errorf("it has %v in %d bytes, and then %d; want %d", testutil.Must(d.List()), d.Bytes(), again.Bytes(), size)
	}
}
