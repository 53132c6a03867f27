package access

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/runtime/host/hosttest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/resptest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// rig is a cluster whose keys were made by the first release.
type rig struct {
	t *testing.T
	*devtest.Cluster
	keys, addr string
}

func start(t *testing.T) *rig {
	keys := t.TempDir()
	must(0, os.CopyFS(keys, os.DirFS("testdata/keys-4eca8de")))
	c := devtest.Start(t, devtest.Options{Keys: keys, NoRace: true})
	return &rig{t, c, keys, c.Node("us-east-1").Addr}
}

func (r *rig) try(words string) (string, error) {
	cmd := exec.Command(devtest.PlainBinary(r.t), strings.Split(words, " ")...)
	cmd.Env = append(os.Environ(), "WAYPOINT_KEYS="+r.keys)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (r *rig) run(words string) string {
	r.t.Helper()
	out, err := r.try(words)
	if err != nil {
		r.t.Fatalf("waypoint %s: %v\n%s", words, err, out)
	}
	return out
}

func (r *rig) credentials(user string) (*tls.Config, string) {
	if user == "default" {
		user = "client"
	}
	config, password, err := secure.Credentials(r.keys, secure.PasswordFile(user))
	return must(config, err), password
}

var nodes = []string{"us-east-3", "us-east-2", "us-east-1"}

func (r *rig) dial(node string) *resptest.Conn {
	config, _ := r.credentials("default")
	return resptest.Wrap(r.t, must(tls.Dial("tcp", r.Node(node).Addr, config)))
}

// awaitCurrentAuthority waits until the first one in ca.pem has signed every node's certificate.
func (r *rig) awaitCurrentAuthority() {
	first, _ := pem.Decode(must(os.ReadFile(filepath.Join(r.keys, secure.CAFile))))
	for _, node := range nodes {
		hosttest.Eventually(r.t, "the first authority signs for "+node, func() bool {
			leaf := r.dial(node).Conn.Conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
			return leaf.CheckSignatureFrom(must(x509.ParseCertificate(first.Bytes))) == nil
		})
	}
}

// logIn waits until every node knows the user's password, and connects to the first.
func (r *rig) logIn(user string) (c *resptest.Conn) {
	_, password := r.credentials(user)
	for _, node := range nodes {
		hosttest.Eventually(r.t, user+" can log in", func() bool {
			c = r.dial(node)
			return resptest.Text(c.Do("AUTH", user, password)) == "+OK"
		})
	}
	return c
}

func (r *rig) client(user string) *client.Client {
	r.logIn(user)
	config, password := r.credentials(user)
	c := must(client.Dial(r.t.Context(), client.Options{Addrs: []string{r.addr}, TLS: config, Username: user, Password: password}))
	r.t.Cleanup(func() { c.Close() })
	return c
}
