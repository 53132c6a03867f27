package dev

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"time"
)

// endpoint is where a supervisor takes faults. It is a loopback port, since the
// path of a Unix socket must be short, and Secret limits it to those who can
// read the cluster's directory.
type endpoint struct{ Addr, Secret string }

func (c *Cluster) serveFaults() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	e := endpoint{listener.Addr().String(), rand.Text()}
	c.endpoint = &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte(e.Secret)) != 1 {
			http.Error(w, "the secret is not this cluster's", http.StatusForbidden)
			return
		}
		var f Fault
		err := json.NewDecoder(r.Body).Decode(&f)
		if err == nil {
			err = c.Apply(r.Context(), f)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})}
	go func() { _ = c.endpoint.Serve(listener) }() // until Stop
	return writeJSON(c.path(endpointFile), e)
}

// Inject is Apply for the cluster that runs in dir, from any process.
func Inject(ctx context.Context, dir string, f Fault) error {
	notRunning := func(err error) error { return fmt.Errorf("no dev cluster is running in %s: %w", dir, err) }
	var e endpoint
	if err := readJSON(filepath.Join(dir, endpointFile), &e); err != nil {
		return notRunning(err)
	}
	body, err := json.Marshal(f)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+e.Addr, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", e.Secret)
	reply, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return notRunning(err)
	}
	defer reply.Body.Close()
	why, err := io.ReadAll(reply.Body)
	if err != nil || reply.StatusCode == http.StatusOK {
		return err
	}
	return errors.New(string(bytes.TrimSpace(why)))
}
