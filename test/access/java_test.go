package access

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

func TestJavaTrustsWhatKeytoolImports(t *testing.T) {
	t.Parallel()
	keytool, java, r := devtest.Program(t, "keytool"), devtest.Program(t, "java"), start(t)
	host, port, _ := net.SplitHostPort(r.addr)
	connect := func(keys string) ([]byte, error) {
		store := filepath.Join(t.TempDir(), "trust.p12")
		must(exec.Command(keytool, "-importcert", "-noprompt", "-alias", "waypoint", "-file", filepath.Join(keys, secure.CAFile), "-keystore", store, "-storepass", "changeit").Output())
		return exec.Command(java, "-Djavax.net.ssl.trustStore="+store, "-Djavax.net.ssl.trustStorePassword=changeit", "testdata/Hello.java", host, port).CombinedOutput()
	}
	// The nodes keep the keys as they were, while the copy moves on.
	copied := t.TempDir()
	must(0, os.CopyFS(copied, os.DirFS(r.keys)))
	for _, step := range []struct {
		flag, first string
		trusted     bool
	}{{"", "the previous", true}, {"--refresh", "the current", true}, {"--rotate", "the next", true}, {"--rotate", "an unknown", false}} {
		if step.flag != "" {
			r.run("keys " + step.flag + " " + copied)
		}
		if out, err := connect(copied); (err == nil) != step.trusted || err != nil && !bytes.Contains(out, []byte("SSLHandshakeException")) {
			t.Errorf("with %s authority first: %v\n%.1000s", step.first, err, out)
		}
	}

	r.run("keys --refresh " + r.keys)
	r.awaitCurrentAuthority()
}
