package driver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Line is a connection that carries no load, for asking one server, Waypoint or
// Valkey, about itself. It costs nothing between questions, and connects again
// once it has broken. It is for one goroutine.
type Line struct {
	Access
	Addr string

	conn net.Conn
	in   *resp.Reader
}

// Info is the numeric fields of a reply to INFO.
type Info map[string]float64

// Info asks for INFO.
func (l *Line) Info(ctx context.Context) (Info, error) {
	text, _, err := l.ask(ctx, "INFO")
	if err != nil {
		return nil, err
	}
	info := Info{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		if n, err := strconv.ParseFloat(value, 64); err == nil {
			info[name] = n
		}
	}
	if _, ok := info["used_cpu_user"]; !ok {
		return nil, errors.New("INFO gives no used_cpu_user")
	}
	return info, nil
}

// Ping returns the time of one round trip, leaving out that of connecting.
func (l *Line) Ping(ctx context.Context) (time.Duration, error) {
	_, took, err := l.ask(ctx, "PING")
	return took, err
}

// Close closes the connection, if there is one.
func (l *Line) Close() {
	if l.conn != nil {
		l.conn.Close()
		l.conn = nil
	}
}

// ask gives up at the deadline that ctx must have.
func (l *Line) ask(ctx context.Context, words ...string) (text []byte, took time.Duration, err error) {
	if l.conn == nil {
		if err := l.connect(ctx); err != nil {
			return nil, 0, err
		}
	}
	began := time.Now()
	deadline, _ := ctx.Deadline()
	_ = l.conn.SetDeadline(deadline) // fails only if the write does too
	var reply resp.Value
	if _, err = l.conn.Write(resp.AppendCommand(nil, words...)); err == nil {
		reply, err = l.in.Read()
	}
	if err != nil {
		l.Close()
	}
	return reply.Text, time.Since(began), errors.Join(err, reply.Err())
}

func (l *Line) connect(ctx context.Context) (err error) {
	dial := new(net.Dialer).DialContext
	if l.TLS != nil {
		dial = (&tls.Dialer{Config: l.TLS}).DialContext
	}
	if l.conn, err = dial(ctx, "tcp", l.Addr); err != nil {
		return err
	}
	l.in = resp.NewReader(l.conn)
	if l.Password != "" {
		if _, _, err = l.ask(ctx, "AUTH", l.Password); err != nil {
			l.Close()
		}
	}
	return err
}
