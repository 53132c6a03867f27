package client

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
)

func TestADialGetsPastSilentAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := dialer{
			func(context.Context, string) ([]string, error) { return []string{"silent", "silent", "sound"}, nil },
			func(ctx context.Context, _, addr string) (net.Conn, error) {
				if addr != "sound:7379" {
					<-ctx.Done()
				}
				return nil, ctx.Err()
			},
		}
		ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
		defer cancel()
		if _, err := d.dial(ctx, "tcp", "cache:7379"); err != nil {
			t.Error(err)
		}
	})
}
