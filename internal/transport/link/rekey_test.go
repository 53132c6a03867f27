package link

import (
	"crypto/tls"
	"io"
	"sync/atomic"
	"testing"
	"time"
)

func TestAConnectionEndsWithItsPeersKey(t *testing.T) {
	t.Parallel()
	leaked := newKeys(t)
	var keys atomic.Pointer[tls.Config]
	var checks atomic.Int32
	keys.Store(leaked())
	home := newPort(t, "home", 1, func() *tls.Config {
		checks.Add(1)
		return keys.Load()
	})
	home.verifyEvery = time.Millisecond
	l := home.Listen("echo")
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() { _, _ = io.Copy(c, c) }()
		}
	}()
	c := must(newPort(t, "thief", 1, leaked).Dial(t.Context(), l.Addr().String(), "echo"))
	defer c.Close()
	echoes := func() bool {
		_, _ = c.Write([]byte{1}) // the read shows a failure
		_, err := c.Read(make([]byte, 1))
		return err == nil
	}
	eventually(t, "the connection has been checked", func() bool { return checks.Load() > 10 })
	if !echoes() {
		t.Fatal("it was closed while its key was good")
	}
	keys.Store(newKeys(t)())
	eventually(t, "it is closed", func() bool { return !echoes() })
}
