package wan

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/waypoint-cache/waypoint/internal/lab/clusterfile"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// link is two nodes, of which node 1 listens.
type link struct {
	*Conditions
	dialler  *Network
	listener net.Listener
}

func newLink(t testing.TB, rttMs float64) link {
	raw := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { raw.Close() })
	cluster := &clusterfile.File{
		Nodes: []clusterfile.Node{{Region: "a"}, {Region: "b", Peer: raw.Addr().String()}},
		RTTms: map[string]map[string]float64{"a": {"b": rttMs}},
	}
	// Each party maps the file for itself, as processes do.
	path := filepath.Join(t.TempDir(), "conditions")
	open := func() *Conditions { return testutil.Must(OpenConditions(path, 2)) }
	return link{open(), New(cluster, open(), 0), New(cluster, open(), 1).Listen(raw)}
}

func (l link) connect(t testing.TB) (near, far net.Conn) {
	near = testutil.Must(l.dialler.Dial(t.Context(), l.listener.Addr().String()))
	far = testutil.Must(l.listener.Accept())
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func wantSilence(t *testing.T, c net.Conn) {
	t.Helper()
	_ = c.SetReadDeadline(time.Now().Add(60 * time.Millisecond))
	if n, err := c.Read(make([]byte, 1)); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, error %v; want silence", n, err)
	}
	_ = c.SetReadDeadline(time.Time{})
}

func TestDiallingAndSendingTakeTheirTime(t *testing.T) {
	start := time.Now()
	near, far := newLink(t, 40).connect(t)
	if took := time.Since(start); took < 40*time.Millisecond {
		t.Errorf("dialling took %v, under a round trip", took)
	}
	for _, way := range [][2]net.Conn{{near, far}, {far, near}} {
		start = time.Now()
		testutil.Must(way[0].Write([]byte("x")))
		testutil.Must(way[1].Read(make([]byte, 1)))
		if took := time.Since(start); took < 20*time.Millisecond {
			t.Errorf("a byte took %v, under the delay", took)
		}
	}
}

func TestCutIsSilentAndLosesNothing(t *testing.T) {
	for _, rtt := range []float64{0, 10} {
		l := newLink(t, rtt)
		near, far := l.connect(t)
		l.Cut(0, 1)
		testutil.Must(near.Write([]byte("held")))
		testutil.Must(far.Write([]byte("b")))
		testutil.Must(near.Read(make([]byte, 1))) // the other direction is open
		near.Close()
		wantSilence(t, far)

		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		_, err := l.dialler.Dial(ctx, l.listener.Addr().String())
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("dialling across a cut gave %v; want it to hang", err)
		}

		l.Heal()
		if got := testutil.Must(io.ReadAll(far)); string(got) != "held" {
			t.Fatalf("after healing, read %q", got)
		}
	}
}

func TestCutHidesAClosedPeerAndFillsUp(t *testing.T) {
	for _, closed := range []bool{false, true} {
		l := newLink(t, 10)
		near, far := l.connect(t)
		l.Cut(0, 1)
		l.Cut(1, 0)
		if closed {
			far.Close()
		}
		wantSilence(t, near)
		_ = near.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		if n, err := near.Write(make([]byte, 64<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("closed=%v: wrote %d bytes, error %v; want the writer to block", closed, n, err)
		}
	}
}

func TestStreamSurvivesDeadlinesAndFlapping(t *testing.T) {
	l := newLink(t, 30)
	near, far := l.connect(t)
	want := make([]byte, 3*windowBytes)
	testutil.Must(rand.NewChaCha8([32]byte{}).Read(want))
	start := time.Now()
	go func() {
		for rest := want; len(rest) > 0 && t.Context().Err() == nil; {
			_ = near.SetWriteDeadline(time.Now().Add(time.Millisecond))
			n, _ := near.Write(rest[:min(len(rest), 1+rand.N(1<<20))])
			rest = rest[n:]
		}
	}()
	got := make([]byte, len(want))
	for i, n := 0, 0; n < len(got); i++ {
		if i%50 == 10 {
			l.Cut(0, 1)
		}
		_ = far.SetReadDeadline(time.Now().Add(2 * time.Millisecond))
		more, err := far.Read(got[n:])
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		}
		n += more
		l.Heal()
	}
	if !bytes.Equal(got, want) {
		t.Error("the stream changed on the way")
	}
	if took := time.Since(start); took < 60*time.Millisecond {
		t.Errorf("three windows took %v, under two round trips", took)
	}
}

func TestStrangersPassUnchanged(t *testing.T) {
	l := newLink(t, 10)
	for _, text := range []string{"hello", greeting + "\xff\xff\xff\xff!", "\xfe"} {
		c := testutil.Must(net.Dial("tcp", l.listener.Addr().String()))
		testutil.Must(io.WriteString(c, text))
		c.Close()
		if got := testutil.Must(io.ReadAll(testutil.Must(l.listener.Accept()))); string(got) != text {
			t.Errorf("sent %q, read %q", text, got)
		}
	}
}

func TestSkewReachesTheNode(t *testing.T) {
	l := newLink(t, 0)
	l.SetSkew(0, 8*time.Hour)
	if ahead := time.Until(l.dialler.Now()).Round(time.Minute); ahead != 8*time.Hour {
		t.Errorf("the clock is %v ahead", ahead)
	}
}

// BenchmarkLateness reports by how much deliveries overshoot a 32.5 ms delay.
func BenchmarkLateness(b *testing.B) {
	near, far := newLink(b, 65).connect(b)
	var late []time.Duration
	for b.Loop() {
		start := time.Now()
		testutil.Must(near.Write([]byte("x")))
		testutil.Must(far.Read(make([]byte, 1)))
		late = append(late, time.Since(start)-32500*time.Microsecond)
	}
	slices.Sort(late)
	b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-late-µs")
	b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-late-µs")
}
