package observe_test

import (
	"html"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

const (
	hostileKey = `<img src=x onerror="document.title='run'"><script>alert(1)</script>`
	alertRules = "../../deploy/prometheus/alerts.yml"
	dashboard  = "../../deploy/grafana/waypoint.json"
)

func fetch(t *testing.T, url string) string {
	t.Helper()
	reply, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil || reply.StatusCode != http.StatusOK {
		t.Fatalf("%s: %s, error %v:\n%s", url, reply.Status, err, body)
	}
	return string(body)
}

// busyCluster returns a cluster whose first node finds hostileKey hot, and that
// node's URL.
func busyCluster(t *testing.T) (*devtest.Cluster, string) {
	c := devtest.Start(t, devtest.Options{Regions: 2})
	// A bare connection, since Waypoint's client leaves a node that scrapes have slowed.
	var pool rawresp.Pool
	t.Cleanup(pool.Close)
	conn, err := pool.Dial(c.Node("us-east-1").Addr, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	url, done := "http://"+c.Node("us-east-1").HTTP, make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			for range 100 {
				_, _ = conn.Do(time.Minute, "WP.GET", hostileKey, "new") // a refused read heats the key too
			}
		}
	}()
	for giveUp := time.Now().Add(time.Minute); !strings.Contains(fetch(t, url+"/metrics"), "waypoint_hot_key"); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("the key never became hot")
		}
	}
	return c, url
}

func TestMetricsAreWellFormedAndDocumented(t *testing.T) {
	t.Parallel()
	_, url := busyCluster(t)
	fetch(t, url+"/healthz")
	metrics := fetch(t, url+"/metrics")
	if problems, err := promlint.New(strings.NewReader(metrics)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("error %v, problems %v", err, problems)
	}
	for _, name := range []string{"reads_total", "token_bytes_count", "clients", `visibility_lag_seconds{origin="us-west"}`, `links_up{peer_region="us-west"}`} {
		if !regexp.MustCompile(`(?m)^waypoint_` + regexp.QuoteMeta(name) + ` \S*[1-9]`).MatchString(metrics) {
			t.Errorf("%s is missing or zero", name)
		}
	}
	rules, _ := os.ReadFile(alertRules)
	panels, _ := os.ReadFile(dashboard)
	rules = regexp.MustCompile(`_(bucket|count|sum)\b`).ReplaceAll(append(rules, panels...), nil)
	manual, err := os.ReadFile("../../docs/reference/metrics.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`waypoint_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(metrics, "# TYPE "+name+" ") {
			t.Errorf("an alert or a panel uses %s, which no node exports", name)
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE waypoint_(\w+)`).FindAllStringSubmatch(metrics, -1) {
		if !strings.Contains(string(manual), "`"+match[1]) {
			t.Errorf("docs/reference/metrics.md does not list %s", match[1])
		}
	}
}

func TestAlertRulesAreValid(t *testing.T) {
	if out, err := exec.Command(devtest.Program(t, "promtool"), "check", "rules", alertRules).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}

func TestPageInABrowser(t *testing.T) {
	t.Parallel()
	chromium := devtest.Program(t, "chromium")
	c, url := busyCluster(t)
	c.Fault("kill us-west-3")
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(), "--dump-dom",
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // it does not start as root otherwise
	}
	out, err := exec.CommandContext(t.Context(), chromium, append(args, url)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	dom := string(out)
	if strings.Contains(dom, "<img") || strings.Contains(dom, "<script") {
		t.Error("a key became markup")
	}
	for _, want := range []string{"<code>" + hostileKey + "</code>", "no answer from us-west-3: down", "us-west-3 <em>silent</em>", " ms</td>", "Shards 0-11", ">no answer</td>", "<td>ready</td>"} {
		if !strings.Contains(html.UnescapeString(dom), want) {
			t.Errorf("the page lacks %q", want)
		}
	}
	if t.Failed() {
		t.Log(dom)
	}
}
