package shm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime"
	"testing"
)

func record(n uint64) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, n), bytes.Repeat([]byte{byte(n)}, rand.New(rand.NewPCG(n, 0)).IntN(300))...)
}

func TestEveryRecordComesOnceAndWholeThroughManyWraps(t *testing.T) {
	const records = 100_000
	memory := make([]byte, 4096)
	writer, reader := NewRing(memory), NewRing(memory)
	go func() {
		for n := range uint64(records) {
			for r := record(n); !writer.Put(r[:3], r[3:]); runtime.Gosched() {
				writer.Publish()
			}
			if n%7 == 0 {
				writer.Publish()
			}
		}
		writer.Publish()
	}()
	for next := uint64(0); next < records; runtime.Gosched() {
		err := reader.Drain(func(got []byte) {
			if !bytes.Equal(got, record(next)) {
				t.Fatalf("record %d came as %x", next, got)
			}
			next++
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyASleepingReaderIsWoken(t *testing.T) {
	memory := make([]byte, 4096)
	writer, reader := NewRing(memory), NewRing(memory)
	if writer.Put([]byte("a")); writer.Publish() {
		t.Error("a reader that polls was woken")
	}
	if reader.Sleep() {
		t.Error("the reader may sleep over a record")
	}
	if err := reader.Drain(func([]byte) {}); err != nil || !reader.Sleep() {
		t.Fatalf("the reader may not sleep over an empty ring: %v", err)
	}
	for i, want := range []bool{true, false} {
		if writer.Put([]byte("b")); writer.Publish() != want {
			t.Errorf("record %d did not give %v for a wake-up", i, want)
		}
	}
}

func TestARingOfNonsenseIsAnError(t *testing.T) {
	for _, fill := range []byte{0x7f, 0xff} {
		memory := make([]byte, 4096)
		writer := NewRing(memory)
		writer.Put(make([]byte, 100))
		writer.Publish()
		copy(memory[headerBytes:], bytes.Repeat([]byte{fill}, 200))
		if err := NewRing(memory).Drain(func([]byte) {}); !errors.Is(err, ErrCorrupt) {
			t.Errorf("bytes of %#x gave %v", fill, err)
		}
	}
}

func TestAnEmptyRingBeginsAgainWithAllItsRoom(t *testing.T) {
	memory := make([]byte, 4096)
	writer, reader := NewRing(memory), NewRing(memory)
	for n := range 600 { // more laps than a position counts
		size := []int{10, 3900, 2000}[n%3]
		if writer.Put(make([]byte, len(memory))) || !writer.Put(bytes.Repeat([]byte{byte(n)}, size)) {
			t.Fatalf("in lap %d the ring misjudges its room", n)
		}
		writer.Publish()
		var got []byte
		if err := reader.Drain(func(r []byte) { got = r }); err != nil || len(got) != size || got[0] != byte(n) || &got[0] != &memory[headerBytes+lengthBytes] {
			t.Fatalf("lap %d gave %d bytes, or not from the start: %v", n, len(got), err)
		}
	}
}
