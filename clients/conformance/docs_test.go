//go:build node

package conformance

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/client/wphttp"
	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

// Django and FastAPI run the files in docs/use/python.md, outside the checkout. A booking
// goes from Django to FastAPI in the east, then through Go to Node.js in the west.
func TestDocsServicesBookThroughAPauseAndARollingRestart(t *testing.T) {
	python, dir := devtest.InstallPython(t), copyFilesInDocs(t)
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	east, west := cluster.File().Addrs("us-east"), cluster.File().Addrs("us-west")

	payment := startService(t, exec.Command("node", "../../examples/larkspur/payment/payment.mjs", west[0]))
	billingCache := cluster.Client("us-west-2")
	billing := serve(t, wphttp.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fare, _, err := billingCache.Get(r.Context(), "fare:"+filepath.Base(r.URL.Path))
		if err == nil {
			_, err = fetch(r.Context(), carrying, http.MethodPost, payment+r.URL.Path, "")
		}
		if err != nil || string(fare) != "399" {
			t.Logf("billing has the fare %q (%v)", fare, err)
			http.Error(w, "", http.StatusInternalServerError)
		}
	})))
	pricing := startPython(t, python.Command("-m", "uvicorn", "--fd", "3", "--log-level", "warning", "pricing:application"), dir,
		"CACHE_ADDRS="+east[1]+","+east[2])
	storefront := startPython(t, python.Command("-m", "gunicorn", "--bind", "fd://3", "--workers", "2", "--threads", "4", "--preload", "storefront:application"), dir,
		"CACHE_ADDRS="+east[0]+","+east[1], "SECRET_KEY=for tests", "PRICING_URL="+pricing, "PAYMENT_URL="+billing, "HOME="+dir)

	ctx, stop := context.WithCancel(t.Context())
	var customers sync.WaitGroup
	defer customers.Wait()
	defer stop()
	var booked atomic.Int64
	for customer := range 4 {
		customers.Go(func() { keepBooking(ctx, t, fmt.Sprint(storefront, "/book/", customer), &booked) })
	}
	bookMore := func() {
		for want := booked.Load() + 40; booked.Load() < want && !t.Failed(); {
			time.Sleep(10 * time.Millisecond)
		}
	}
	bookMore()
	for _, node := range []string{"us-east-1", "us-east-2", "us-west-1"} { // the nearest of Django, FastAPI and Node.js
		cluster.Fault("pause " + node)
		bookMore()
		cluster.Fault("resume " + node)
		must(t, cluster.WaitReady(t.Context(), node))
		bookMore()
	}
	if out, err := exec.Command(devtest.PlainBinary(t), "restart", "--dir", cluster.Dir()).CombinedOutput(); err != nil {
		t.Errorf("waypoint restart: %v\n%s", err, out)
	}
	bookMore()
	t.Logf("%d bookings", booked.Load())
}

// keepBooking plays a browser, whose Django session must count every booking.
func keepBooking(ctx context.Context, t *testing.T, url string, booked *atomic.Int64) {
	jar, _ := cookiejar.New(nil) // it fails only with options
	browser := &http.Client{Jar: jar, Timeout: time.Minute}
	for n := 1; ; n++ {
		got, err := fetch(ctx, browser, http.MethodPost, fmt.Sprint(url, "-", n), "")
		if ctx.Err() != nil {
			return
		}
		if want := fmt.Sprintf(`{"seat": "12A", "charge": "399", "bookings": %d}`, n); string(got) != want {
			t.Errorf("got %.200s (%v), want %s", got, err, want)
			return
		}
		booked.Add(1)
	}
}

// copyFilesInDocs saves each code block that begins with a file's name.
func copyFilesInDocs(t *testing.T) (dir string) {
	page, err := os.ReadFile("../../docs/use/python.md")
	must(t, err)
	dir = t.TempDir()
	// Outside debugging, Django mails the cause of an error and does not print it.
	const logErrors = "import logging\nlogging.basicConfig()\n"
	for _, block := range regexp.MustCompile("(?s)```python\n# (\\w+\\.py)\n(.*?)```").FindAllSubmatch(page, -1) {
		must(t, os.WriteFile(filepath.Join(dir, string(block[1])), []byte(string(block[2])+logErrors), 0o600))
	}
	return dir
}

// startPython runs a server on a socket that it inherits, and returns its URL.
func startPython(t *testing.T, cmd *exec.Cmd, dir string, env ...string) string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	socket, err := listener.File()
	must(t, err)
	defer socket.Close()
	var log strings.Builder
	cmd.Dir, cmd.Env, cmd.ExtraFiles, cmd.Stderr = dir, append(cmd.Env, env...), []*os.File{socket}, &log
	must(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(os.Interrupt)
		_ = cmd.Wait()
		t.Log(&log)
	})
	return "http://" + listener.Addr().String()
}
