package goclient

import (
	"bytes"
	"crypto/tls"
	"errors"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestAgainstSecuredServers(t *testing.T) {
	keys := t.TempDir()
	testutil.NoError(t, secure.Create(keys))
	cluster := devtest.Start(t, devtest.Options{Keys: keys, NoRace: true})
	config, password, err := secure.Credentials(keys, secure.ClientPasswordFile)
	testutil.NoError(t, err)
	trusting, addrs := &tls.Config{RootCAs: config.RootCAs}, []string{cluster.Node("us-east-1").Addr}

	for name, bad := range map[string]struct {
		client.Options
		want string
		auth bool
	}{
		"no password":    {client.Options{TLS: trusting}, "NOAUTH", true},
		"wrong password": {client.Options{TLS: trusting, Password: password + "x"}, "WRONGPASS", true},
		"no authority":   {client.Options{TLS: &tls.Config{}, Password: password}, "certificate", false},
		"no TLS":         {client.Options{Password: password}, "takes only TLS", false},
		"nothing":        {client.Options{}, "takes only TLS", false},
	} {
		bad.Addrs = addrs
		_, err := client.Dial(t.Context(), bad.Options)
		if err == nil || !strings.Contains(err.Error(), bad.want) || strings.Contains(err.Error(), password) || errors.Is(err, client.ErrAuth) != bad.auth {
			t.Errorf("with %s, got %v; want %q", name, err, bad.want)
		}
	}

	// The other servers are learned from the first, and logged in to as well.
	c, err := client.Dial(t.Context(), client.Options{Addrs: addrs, TLS: trusting, Password: password})
	testutil.NoError(t, err)
	defer c.Close()
	ctx, large := client.WithSession(t.Context(), client.NewSession()), bytes.Repeat([]byte("fare"), 100_000)
	testutil.NoError(t, c.Set(ctx, "k", large, 0))
	cluster.Fault("kill us-east-1")
	if got, _, err := c.Get(ctx, "k"); !bytes.Equal(got, large) {
		t.Errorf("read %d bytes, %v", len(got), err)
	}
}
