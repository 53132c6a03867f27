package wal

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"
)

const writerDirVariable = "WAYPOINT_TEST_JOURNAL"

// TestMain lets the test binary stand in for a node that writes until killed.
func TestMain(m *testing.M) {
	if dir := os.Getenv(writerDirVariable); dir != "" {
		panic(writeForever(dir))
	}
	m.Run()
}

// writeForever appends numbered batches, compacting often, and prints the
// number of each once its Append has returned.
func writeForever(dir string) error {
	var n uint64
	j, _, err := Open(dir, Replayer{Foresee: ignore, Replay: func(b []byte) error { n = order.Uint64(b); return nil }})
	for mark := uint64(0); err == nil; {
		n++
		number := order.AppendUint64(nil, n)
		if err = j.Append(bytes.Repeat(number, 1+int(n%7/6)*40_000)); err != nil {
			break
		}
		switch _, err = os.Stdout.Write(number); n % 10 {
		case 0:
			mark, err = j.Rotate()
		case 5:
			err = j.DropBefore(mark)
		}
	}
	return err
}

func TestKilledProcess(t *testing.T) {
	dir := t.TempDir()
	for round := range 20 {
		writer := exec.CommandContext(t.Context(), os.Args[0])
		writer.Env, writer.Stderr = append(os.Environ(), writerDirVariable+"="+dir), os.Stderr
		out, err := writer.StdoutPipe()
		if err := errors.Join(err, writer.Start()); err != nil {
			t.Fatal(err)
		}
		numbers := make([]byte, 8*(1+round))
		if _, err := io.ReadFull(out, numbers); err != nil {
			t.Fatal(err)
		}
		if _, _, err := Open(dir, Replayer{Foresee: ignore, Replay: nil}); !errors.Is(err, ErrLocked) {
			t.Fatalf("a second process got %v", err)
		}
		killErr := writer.Process.Kill()
		rest, err := io.ReadAll(out)
		if waitErr := writer.Wait(); killErr != nil || err != nil || waitErr == nil {
			t.Fatal(killErr, err, waitErr)
		}
		numbers = append(numbers, rest...)
		acknowledged := order.Uint64(numbers[len(numbers)-8:])

		var last uint64
		j, got, err := Open(dir, Replayer{Foresee: ignore, Replay: func(b []byte) error {
			if n := order.Uint64(b); last != 0 && n != last+1 {
				t.Errorf("batch %d follows %d", n, last)
			}
			last = order.Uint64(b)
			return nil
		}})
		if err != nil || !got.Whole || last < acknowledged {
			t.Fatalf("round %d: %+v, %v, ending at %d of %d", round, got, err, last, acknowledged)
		}
		if err := j.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
