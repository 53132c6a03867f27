package socket

import (
	"context"
	"net"
	"syscall"
)

// ListenForCrowds returns a listener whose connections inherit their keep-alive, which Go would
// set with four system calls for each. It calls vacate just before it takes the address.
func ListenForCrowds(addr string, vacate func()) (*net.TCPListener, error) {
	var cfg net.ListenConfig
	cfg.SetMultipathTCP(false)
	if inheritsKeepAlive {
		cfg.KeepAlive = -1
	}
	cfg.Control = func(_, _ string, raw syscall.RawConn) (err error) {
		defer vacate()
		_ = raw.Control(func(fd uintptr) { err = bequeathKeepAlive(int(fd)) }) // the socket is open
		return err
	}
	l, err := cfg.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return l.(*net.TCPListener), nil
}
