package secure

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"slices"
	"time"
)

// serverName is in every node's certificate. Nodes and Waypoint's own tools
// check for it, so they work at any address.
const serverName = "waypoint"

// peerName is the name that a node asks for when it calls another.
const peerName = "peer.waypoint.invalid"

// A node's certificate is used for renewEvery, and is valid for clockSlack before
// and after that, since its clock or a client's may be wrong. That makes seven days.
const (
	renewEvery = 24 * time.Hour
	clockSlack = 3 * 24 * time.Hour
)

// authority is a generation's certificate authority.
type authority struct {
	*x509.Certificate
	key *ecdsa.PrivateKey
}

// authorityTemplate is valid for long, since authorities end by rotation.
func authorityTemplate() *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Waypoint cluster " + rand.Text()[:8]},
		NotBefore: time.Now().AddDate(-1, 0, 0), NotAfter: time.Now().AddDate(30, 0, 0),
		BasicConstraintsValid: true, IsCA: true, MaxPathLen: 1, KeyUsage: x509.KeyUsageCertSign,
	}
}

func (k *keys) authorities() (all [3]authority, err error) {
	for i, g := range k.Generations {
		certificate, badCertificate := x509.ParseCertificate(g.Certificate)
		key, badKey := x509.ParseECPrivateKey(g.Key)
		all[i], err = authority{certificate, key}, errors.Join(err, badCertificate, badKey)
	}
	return all, err
}

// issue makes a node's certificate with a new key. The current authority signs it,
// and the other two cross-sign that one. So a client that trusts only one of the
// three, as Java's keytool leaves it, outlasts a rotation like any other.
func issue(authorities [3]authority, hosts []string, now time.Time) (own tls.Certificate, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return own, err
	}
	own.PrivateKey = key
	sign := func(template *x509.Certificate, subject *ecdsa.PrivateKey, by authority) error {
		template.NotBefore, template.NotAfter = now.Add(-clockSlack), now.Add(renewEvery+clockSlack)
		template.BasicConstraintsValid = true
		der, err := x509.CreateCertificate(rand.Reader, template, by.Certificate, subject.Public(), by.key)
		own.Certificate = append(own.Certificate, der)
		return err
	}
	ca := authorities[current]
	crossSign := func(by authority) error {
		template := &x509.Certificate{RawSubject: ca.RawSubject, SubjectKeyId: ca.SubjectKeyId, KeyUsage: ca.KeyUsage, IsCA: true, MaxPathLenZero: true}
		return sign(template, ca.key, by)
	}
	err = errors.Join(sign(leafTemplate(hosts), key, ca), crossSign(authorities[previous]), crossSign(authorities[next]))
	return own, err
}

func leafTemplate(hosts []string) *x509.Certificate {
	leaf := &x509.Certificate{
		Subject: pkix.Name{CommonName: serverName}, DNSNames: []string{serverName},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			leaf.IPAddresses = append(leaf.IPAddresses, ip)
		} else {
			leaf.DNSNames = append(leaf.DNSNames, host)
		}
	}
	return leaf
}

// peerConfig is for either end of a connection between nodes. Replication must not depend on
// wall clocks, so a node shows no key that could expire: it proves that it holds an authority's
// own, which ends by rotation. Any other certificate is held to its dates.
func peerConfig(own tls.Certificate, authorities [3]authority) *tls.Config {
	roots := x509.NewCertPool()
	for _, ca := range authorities {
		roots.AddCert(ca.Certificate)
	}
	config := serverConfig(own)
	config.MinVersion, config.ServerName = tls.VersionTLS13, peerName
	// Both ends then have a certificate to give VerifyConnection, which replaces the usual check.
	config.ClientAuth, config.InsecureSkipVerify = tls.RequireAnyClientCert, true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		if slices.ContainsFunc(authorities[:], func(ca authority) bool { return ca.key.PublicKey.Equal(leaf.PublicKey) }) {
			return nil
		}
		_, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: serverName})
		return err
	}
	return config
}

// identity is what a node shows to its peers. TLS 1.3 pads what it signs, so no handshake
// can be made to sign a certificate.
func (ca authority) identity() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{ca.Raw}, PrivateKey: ca.key}
}

// serverConfig sends full-size records from the start, which cost least. It resumes
// no session, since that would outlive the keys that began it.
func serverConfig(own tls.Certificate) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{own}, MinVersion: tls.VersionTLS12,
		DynamicRecordSizingDisabled: true, SessionTicketsDisabled: true,
	}
}
