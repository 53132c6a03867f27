package transfer

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// startPair starts a cluster of two primaries, each with its flags. The key "b" is on the first, and "a" on the second.
func startPair(t *testing.T, flags [2][]string) (pair [2]*source) {
	for i := range pair {
		bus := fmt.Sprint(devtest.Port(t))
		pair[i] = startSource(t, append(flags[i], "--cluster-enabled", "yes", "--cluster-port", bus)...)
		pair[i].Expect(fmt.Sprint("CLUSTER SET-CONFIG-EPOCH ", i+1), "+OK")
		pair[i].Expect(fmt.Sprint("CLUSTER ADDSLOTSRANGE ", i*slotCount/2, " ", (i+1)*slotCount/2-1), "+OK")
		if i > 0 {
			pair[0].Expect("CLUSTER MEET 127.0.0.1 "+pair[i].port+" "+bus, "+OK")
		}
	}
	for i, key := range []string{"b", "a"} {
		hosttest.Eventually(t, "the key is set", func() bool { return pair[i].says("OK", "SET", key, "v") })
	}
	return pair
}

func TestAKeyThatAReshardingLeftBehindIsPassedOver(t *testing.T) {
	t.Parallel()
	pair := startPair(t, [2][]string{})
	slot := fmt.Sprint("CLUSTER SETSLOT ", pair[1].Do("CLUSTER", "KEYSLOT", "b").Int)
	for _, command := range []string{slot + " IMPORTING " + string(pair[0].Do("CLUSTER", "MYID").Text), "ASKING", "SET {b}stray v", slot + " STABLE"} {
		pair[1].Expect(command, "+OK")
	}
	pair[1].Expect("DBSIZE", ":2")
	if keys, err := keysOf(t, pair[0].url, func(string) {}); len(keys) != 2 || !keys["a"] || !keys["b"] || err != nil {
		t.Errorf("got %v, %v", keys, err)
	}
}

// withCertificate makes one in dir for 127.0.0.1 and a name, and returns a server's flags for it.
func withCertificate(t *testing.T, dir, name string, port int) []string {
	public, private, _ := ed25519.GenerateKey(nil) // it fails only if its reader does
	self := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotAfter: time.Now().Add(24 * time.Hour),
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: testutil.Must(x509.CreateCertificate(rand.Reader, self, self, public, private))})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testutil.Must(x509.MarshalPKCS8PrivateKey(private))})...)
	file := filepath.Join(dir, name+".pem")
	if err := os.WriteFile(file, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return []string{"--tls-port", fmt.Sprint(port), "--tls-cert-file", file, "--tls-key-file", file, "--tls-auth-clients", "no"}
}

func TestAClusterMayHaveACertificateForEachServer(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), devtest.Port(t)
	startPair(t, [2][]string{withCertificate(t, dir, "localhost", port), withCertificate(t, dir, "second.test", devtest.Port(t))})
	export := exec.CommandContext(t.Context(), devtest.PlainBinary(t), "export", "--from", fmt.Sprint("rediss://localhost:", port))
	export.Env = append(os.Environ(), "SSL_CERT_DIR="+dir)
	if out, err := export.CombinedOutput(); err != nil || !strings.Contains(string(out), `"a"`) || !strings.Contains(string(out), `"b"`) {
		t.Errorf("%v:\n%s", err, out)
	}
}
