package socket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
)

func TestHurryNeitherEndsNorDisturbsReading(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	far, dialErr := net.Dial("tcp", l.Addr().String())
	near, err := l.Accept()
	if err := errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	c, want := New(near), bytes.Repeat([]byte("fare"), 1000)
	defer c.Abort()
	c.Start(func() {})
	go func() {
		defer far.Close()
		for i := range want {
			c.Hurry()
			_, _ = far.Write(want[i : i+1]) // the reader misses what fails
		}
	}()
	var got []byte
	err = c.Serve(func(data []byte) (int, error) {
		got = append(got, data...)
		return len(data), nil
	})
	if !errors.Is(err, io.EOF) || !bytes.Equal(got, want) {
		t.Errorf("read %d of %d bytes, and then %v", len(got), len(want), err)
	}
}
