package secure

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/access"
)

// rereadAfter is how stale a Ring may be.
const rereadAfter = time.Second

// Ring is a node's keys. It follows changes to their file, and renews the node's certificate.
type Ring struct {
	dir   string
	hosts []string
	log   *slog.Logger

	mu     sync.Mutex // guards the rest
	readAt time.Time
	text   []byte // the file as last read, good or bad
	loaded *loaded
}

type loaded struct {
	text []byte
	// issued is by the wall clock alone, as the certificate's dates are.
	issued       time.Time
	peer, client *tls.Config
	asker        http.RoundTripper
	users        access.Users
	admin        access.Passwords
}

// Open reads the keys in dir. The node signs its own certificate with them, for
// the host names and IP addresses by which clients know it.
func Open(dir string, hosts []string, log *slog.Logger) (r *Ring, err error) {
	r = &Ring{dir: dir, hosts: hosts, log: log, readAt: time.Now()}
	if r.text, err = readNodeFile(dir); err == nil {
		r.loaded, err = load(r.text, hosts)
	}
	return r, err
}

func (r *Ring) current() *loaded {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.readAt) >= rereadAfter {
		r.readAt = time.Now()
		r.reread()
	}
	if age := time.Since(r.loaded.issued); age.Abs() >= renewEvery {
		r.renew()
	}
	return r.loaded
}

func (r *Ring) reread() {
	text, err := readNodeFile(r.dir)
	if bytes.Equal(text, r.text) {
		return
	}
	r.text = text
	var fresh *loaded
	if err == nil {
		fresh, err = load(text, r.hosts)
	}
	if err != nil {
		r.log.Error("cannot read the new keys, so the old ones stay in use", "dir", r.dir, "error", err)
		return
	}
	r.log.Info("keys reloaded", "dir", r.dir)
	r.loaded = fresh
}

// renew needs no file, so it works while that is damaged or gone.
func (r *Ring) renew() {
	fresh, err := load(r.loaded.text, r.hosts)
	if err != nil {
		r.log.Error("cannot renew the certificate", "error", err)
		return
	}
	r.log.Info("certificate renewed")
	r.loaded = fresh
}

func load(text []byte, hosts []string) (*loaded, error) {
	k, err := parseKeys(text)
	if err != nil {
		return nil, err
	}
	authorities, err := k.authorities()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", NodeFile, err)
	}
	l := loaded{text: text, issued: time.Now().Round(0), users: k.accounts()}
	own, err := issue(authorities, hosts, l.issued)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", NodeFile, err)
	}
	for _, g := range k.Generations {
		l.admin = l.admin.With(g.AdminPassword)
	}
	l.client, l.peer = serverConfig(own), peerConfig(authorities[current].identity(), authorities)
	l.asker = withPassword{&http.Transport{TLSClientConfig: l.peer.Clone(), DisableKeepAlives: true}, k.Generations[current].ClientPassword}
	return &l, nil
}

// PeerTLS returns the settings for either end of a connection between nodes.
// Both ends must prove that they hold the keys.
func (r *Ring) PeerTLS() *tls.Config { return r.current().peer }

// ClientTLS returns the settings for serving a client.
func (r *Ring) ClientTLS() *tls.Config { return r.current().client }

// WebTLS returns the settings for serving HTTP, which nodes call as well as clients.
func (r *Ring) WebTLS(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if hello.ServerName == peerName {
		return r.PeerTLS(), nil
	}
	return r.ClientTLS(), nil
}

// RoundTrip sends an HTTP request to another node, as a client.
func (r *Ring) RoundTrip(request *http.Request) (*http.Response, error) {
	return r.current().asker.RoundTrip(request)
}

// Users returns who may log in.
func (r *Ring) Users() access.Users { return r.current().users }

// IsAdmin reports whether password is an administrator's.
func (r *Ring) IsAdmin(password []byte) bool { return r.current().admin.Has(password) }

// Accepts reports whether nodes with these keys and nodes with those in dir can talk.
func (r *Ring) Accepts(dir string) bool {
	k, err := readKeys(dir)
	return err == nil && r.IsAdmin([]byte(k.Generations[current].AdminPassword))
}
