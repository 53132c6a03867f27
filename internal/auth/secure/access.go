package secure

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
)

// Credentials returns what a tool needs to reach the nodes that use the keys in
// dir. The password is read from passwordFile there. Without a dir, the
// results are zero.
func Credentials(dir, passwordFile string) (*tls.Config, string, error) {
	if dir == "" {
		return nil, "", nil
	}
	text, err := readDerived(dir, CAFile)
	if err != nil {
		return nil, "", err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(text) {
		return nil, "", fmt.Errorf("%s holds no certificate", filepath.Join(dir, CAFile))
	}
	password, err := readDerived(dir, passwordFile)
	config := &tls.Config{RootCAs: authorities, ServerName: serverName, MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true}
	return config, strings.TrimSpace(string(password)), err
}

// HTTPClient returns a client for nodes' HTTP addresses, which takes http://
// URLs. With a dir, it sends them over TLS and with the password.
func HTTPClient(dir, passwordFile string) (*http.Client, error) {
	config, password, err := Credentials(dir, passwordFile)
	transport := &http.Transport{TLSClientConfig: config}
	if config == nil {
		return &http.Client{Transport: transport}, err
	}
	return &http.Client{Transport: withPassword{transport, password}}, err
}

type withPassword struct {
	*http.Transport
	password string
}

func (t withPassword) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Scheme = "https"
	r.SetBasicAuth("default", t.password)
	return t.Transport.RoundTrip(r)
}
