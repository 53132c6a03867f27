package scratch

import (
	"bytes"
	"os"
	"testing"
)

func TestPagesKeepTheirContentsAndAreReused(t *testing.T) {
	dir := t.TempDir()
	onDisk, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer onDisk.Close()
	if names, _ := os.ReadDir(dir); len(names) != 0 {
		t.Errorf("the file has a name: %v", names)
	}
	for _, s := range []*Space{onDisk, InMemory()} {
		held := map[Page][]byte{}
		for i := range 100 {
			data := bytes.Repeat([]byte{byte(i)}, PageBytes-i*80)
			page, err := s.Write(data)
			if err != nil || held[page] != nil || page > 50 {
				t.Fatalf("write %d gave page %d, %v", i, page, err)
			}
			held[page] = data
			if i%2 == 1 {
				s.Free(page - 1)
				delete(held, page-1)
				held[mustWrite(t, s, data)] = data
				s.Free(page)
				delete(held, page)
			}
		}
		for page, want := range held {
			got := make([]byte, len(want))
			if s.Read(page, got); !bytes.Equal(got, want) {
				t.Errorf("page %d changed", page)
			}
			s.Free(page)
		}
		if s.Bytes() != 0 {
			t.Errorf("%d bytes are in use after every page was freed", s.Bytes())
		}
	}
}

func mustWrite(t *testing.T, s *Space, data []byte) Page {
	t.Helper()
	page, err := s.Write(data)
	if err != nil {
		t.Fatal(err)
	}
	return page
}
