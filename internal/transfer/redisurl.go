package transfer

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/url"
	"strings"

	"github.com/valkey-io/valkey-go"
)

// errURL stands in for the parsers' errors, which may quote a password.
var errURL = errors.New("the source is not a URL such as redis://host:6379/0; if it has a password, percent-encode that or put it in REDISCLI_AUTH")

func (s *Source) options() (opts valkey.ClientOption, err error) {
	// After a "/", "?" or "#" in a password, its start would pass for the port, and be printed.
	parsed, err := url.Parse(s.URL)
	if err != nil || !strings.Contains(s.URL, "://") || parsed.Host != "" && strings.Contains(parsed.EscapedPath()+parsed.RawQuery+parsed.Fragment, "@") {
		return opts, errURL
	}
	if opts, err = valkey.ParseURL(s.URL); err != nil {
		return opts, errURL
	}
	opts.Password, opts.DisableCache, opts.PipelineMultiplex = cmp.Or(opts.Password, s.Password), true, oneConnection
	if opts.TLSConfig != nil {
		opts.DialCtxFn = dialTLS
	}
	return opts, nil
}

// dialTLS takes a certificate for the name in the URL, which a cluster's servers may share, or else for the server's own.
func dialTLS(ctx context.Context, addr string, dialer *net.Dialer, config *tls.Config) (net.Conn, error) {
	secure := tls.Dialer{NetDialer: dialer, Config: config.Clone()}
	conn, err := secure.DialContext(ctx, "tcp", addr)
	if _, otherName := errors.AsType[x509.HostnameError](err); !otherName {
		return conn, err
	}
	secure.Config.ServerName = ""
	return secure.DialContext(ctx, "tcp", addr)
}
