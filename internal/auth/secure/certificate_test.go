package secure

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func newRing(t *testing.T) *Ring {
	dir := t.TempDir()
	testutil.Must(0, Create(dir))
	return testutil.Must(Open(dir, nil, slog.New(slog.DiscardHandler)))
}

// shake returns the server's certificate, and the errors of both ends.
func shake(client, server *tls.Config) (*x509.Certificate, error) {
	near, far := net.Pipe()
	// A pipe has no buffer, so an alert may find the other end still writing.
	testutil.Must(0, near.SetDeadline(time.Now().Add(time.Second)))
	served := make(chan error)
	go func() { served <- errors.Join(tls.Server(far, server).Handshake(), far.Close()) }()
	c := tls.Client(near, client)
	if err := errors.Join(c.Handshake(), near.Close(), <-served); err != nil {
		return nil, err
	}
	return c.ConnectionState().PeerCertificates[0], nil
}

func TestCertificatesAreShortLivedAndRenewThemselves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring := newRing(t)
		client, _, err := Credentials(ring.dir, ClientPasswordFile)
		testutil.Must(0, err)
		testutil.Must(0, os.Remove(filepath.Join(ring.dir, NodeFile)))
		first := ring.ClientTLS()
		for _, pause := range []time.Duration{0, 23 * time.Hour, 2 * time.Hour, 400 * 24 * time.Hour} {
			time.Sleep(pause)
			leaf := testutil.Must(shake(client, ring.ClientTLS()))
			const day = 24 * time.Hour
			if leaf.NotAfter.Sub(leaf.NotBefore) > 7*day || time.Until(leaf.NotAfter) < 3*day || time.Since(leaf.NotBefore) < 3*day {
				t.Errorf("at %v it is valid from %v to %v", time.Now(), leaf.NotBefore, leaf.NotAfter)
			}
		}
		if _, err := shake(client, first); err == nil {
			t.Error("a client took the first certificate after a year")
		}
	})
}

func TestPeersCheckKeysButNotClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring, stranger := newRing(t), newRing(t).PeerTLS()
		own := ring.PeerTLS()
		authorities := testutil.Must(new(testutil.Must(readKeys(ring.dir))).authorities())
		web := &tls.Config{GetConfigForClient: ring.WebTLS}
		for _, years := range []int{-30, 0, 40} {
			then := time.Now().AddDate(years, 0, 0)
			other := testutil.Must(Open(ring.dir, nil, slog.New(slog.DiscardHandler))).PeerTLS()
			other.Time = func() time.Time { return then }
			_, dialling := shake(other, own)
			_, dialled := shake(own, other)
			_, asking := shake(other, web)
			if err := errors.Join(dialling, dialled, asking); err != nil {
				t.Errorf("with a clock %d years off: %v", years, err)
			}
		}
		// A certificate for clients may outlive its node, in a core dump say.
		for _, days := range []int{-5, 4} {
			outdated := peerConfig(testutil.Must(issue(authorities, nil, time.Now().AddDate(0, 0, days))), authorities)
			_, dialling := shake(outdated, own)
			if _, dialled := shake(own, outdated); dialling == nil || dialled == nil {
				t.Errorf("a certificate that was issued %d days from now was taken for a peer's: %v, %v", days, dialling, dialled)
			}
		}
		// The authority's certificate is public, and proves nothing without its key.
		forged := peerConfig(authority{authorities[current].Certificate, authorities[next].key}.identity(), authorities)
		if _, err := shake(forged, own); err == nil {
			t.Error("a caller with ca.pem alone was taken for a peer")
		}
		time.Sleep(40 * 365 * 24 * time.Hour)
		_, dialling := shake(ring.PeerTLS(), own)
		if _, asking := shake(own, web); dialling != nil || asking != nil {
			t.Errorf("with a node whose clock was 40 years behind: %v, %v", dialling, asking)
		}
		stranger.VerifyConnection = nil // so that the refusal is ours
		anonymous := stranger.Clone()
		anonymous.Certificates = nil
		for name, ends := range map[string][2]*tls.Config{
			"a caller with other keys": {stranger, own}, "a caller with none": {anonymous, own}, "a listener with other keys": {own, stranger},
		} {
			if _, err := shake(ends[0], ends[1]); err == nil {
				t.Errorf("%s was taken for a peer", name)
			}
		}
	})
}
