package secure

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"
)

// serverName is in every node's certificate. Nodes and Waypoint's own tools
// check for it, so they work at any address.
const serverName = "waypoint"

// rereadAfter is how stale a Ring may be.
const rereadAfter = time.Second

// Ring is a node's keys. It follows changes to their file.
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
	peer, client                    *tls.Config
	asker                           http.RoundTripper
	clientPasswords, adminPasswords [][sha256.Size]byte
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
	if time.Since(r.readAt) < rereadAfter {
		return r.loaded
	}
	r.readAt = time.Now()
	text, err := readNodeFile(r.dir)
	if bytes.Equal(text, r.text) {
		return r.loaded
	}
	r.text = text
	var next *loaded
	if err == nil {
		next, err = load(text, r.hosts)
	}
	if err != nil {
		r.log.Error("cannot read the new keys, so the old ones stay in use", "dir", r.dir, "error", err)
		return r.loaded
	}
	r.log.Info("keys reloaded", "dir", r.dir)
	r.loaded = next
	return next
}

func load(text []byte, hosts []string) (*loaded, error) {
	k, err := parseKeys(text)
	if err != nil {
		return nil, err
	}
	var l loaded
	var own tls.Certificate
	authorities := x509.NewCertPool()
	for i, g := range k.Generations {
		ca, err := x509.ParseCertificate(g.Certificate)
		if err == nil && i == current {
			own, err = issue(ca, g.Key, hosts)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", NodeFile, err)
		}
		authorities.AddCert(ca)
		l.clientPasswords = append(l.clientPasswords, sha256.Sum256([]byte(g.ClientPassword)))
		l.adminPasswords = append(l.adminPasswords, sha256.Sum256([]byte(g.AdminPassword)))
	}
	// Full-size records from the start cost least, and a resumed session would
	// outlive the keys that began it.
	l.client = &tls.Config{
		Certificates: []tls.Certificate{own}, MinVersion: tls.VersionTLS12,
		DynamicRecordSizingDisabled: true, SessionTicketsDisabled: true,
	}
	l.peer = l.client.Clone()
	l.peer.MinVersion, l.peer.ServerName, l.peer.RootCAs = tls.VersionTLS13, serverName, authorities
	l.asker = withPassword{&http.Transport{TLSClientConfig: l.peer.Clone(), DisableKeepAlives: true}, k.Generations[current].ClientPassword}
	l.peer.ClientAuth, l.peer.ClientCAs = tls.RequireAndVerifyClientCert, authorities
	return &l, nil
}

func issue(ca *x509.Certificate, caKeyDER []byte, hosts []string) (tls.Certificate, error) {
	caKey, err := x509.ParseECPrivateKey(caKeyDER)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf := template(serverName)
	leaf.DNSNames, leaf.KeyUsage = []string{serverName}, x509.KeyUsageDigitalSignature
	leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			leaf.IPAddresses = append(leaf.IPAddresses, ip)
		} else {
			leaf.DNSNames = append(leaf.DNSNames, host)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, leaf, ca, key.Public(), caKey)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// PeerTLS returns the settings for either end of a connection between nodes.
// Both ends must prove that they hold the keys.
func (r *Ring) PeerTLS() *tls.Config { return r.current().peer }

// ClientTLS returns the settings for serving a client.
func (r *Ring) ClientTLS() *tls.Config { return r.current().client }

// RoundTrip sends an HTTP request to another node, as a client.
func (r *Ring) RoundTrip(request *http.Request) (*http.Response, error) {
	return r.current().asker.RoundTrip(request)
}

// IsClient reports whether password is a client's.
func (r *Ring) IsClient(password []byte) bool { return among(r.current().clientPasswords, password) }

// IsAdmin reports whether password is an administrator's.
func (r *Ring) IsAdmin(password []byte) bool { return among(r.current().adminPasswords, password) }

func among(hashes [][sha256.Size]byte, password []byte) bool {
	hash, matches := sha256.Sum256(password), 0
	for _, h := range hashes {
		matches |= subtle.ConstantTimeCompare(h[:], hash[:])
	}
	return matches == 1
}
