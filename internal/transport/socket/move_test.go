package socket

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

// talker is one end of a connection, and what it has been sent.
type talker struct {
	*Conn
	heard chan string
}

func talk(t *testing.T, c *Conn) talker {
	t.Cleanup(c.Abort)
	k := talker{c, make(chan string, 4)}
	c.Start(func() {})
	go func() {
		_ = c.Serve(func(data []byte) (int, error) {
			k.heard <- string(data)
			return len(data), nil
		})
		close(k.heard)
	}()
	return k
}

func (k talker) say(text string) {
	b := NewBuffer()
	b.B = append(b.B, text...)
	k.Queue(b)
	k.Flush()
}

func (k talker) expect(t *testing.T, want string) {
	t.Helper()
	if got := <-k.heard; got != want {
		t.Fatalf("heard %q, want %q", got, want)
	}
}

// fresh returns the ends of a connection that has not started.
func fresh(t *testing.T) (near, far *Conn) {
	started, raw := connect(t)
	t.Cleanup(func() { raw.Close() })
	return New(started.raw), New(raw)
}

// securePair returns two ends that have spoken, with a as TLS's client unless they are swapped.
// B never learns that a has closed.
func securePair(t *testing.T, swapped bool) (a, b talker) {
	public, private, _ := ed25519.GenerateKey(nil)
	leaf := testutil.Must(x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, private))
	cfg := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{leaf}, PrivateKey: private}}, InsecureSkipVerify: true}
	near, far := fresh(t)
	near.raw = lasting{near.raw}
	client, server, dialled := near, far, make(chan error)
	if swapped {
		client, server = far, near
	}
	go func() { dialled <- client.Secure(t.Context(), tls.Client, cfg) }()
	if err := errors.Join(new(Movables).Accept(server), server.Secure(t.Context(), tls.Server, cfg), <-dialled); err != nil {
		t.Fatal(err)
	}
	a, b = talk(t, near), talk(t, far)
	a.say("there")
	b.expect(t, "there")
	b.say("back")
	a.expect(t, "back")
	return a, b
}

// lasting is a connection whose closing the other end never learns of, as behind a firewall.
type lasting struct{ net.Conn }

func (lasting) Close() error { return nil }

func TestEitherEndMovesAConnectionOnce(t *testing.T) {
	for _, swapped := range []bool{false, true} {
		var m Movables
		mover, other := securePair(t, swapped)
		m.Add(other.Conn)()
		used, _ := mover.ticket()

		near, far := fresh(t)
		if !near.MoveFrom(mover.Conn) {
			t.Fatal("an idle connection did not move")
		}
		a := talk(t, near)
		a.say("moved")
		if err := m.Accept(far); err != nil {
			t.Fatal(err)
		}
		b := talk(t, far)
		b.expect(t, "moved")
		b.say("still here")
		a.expect(t, "still here")
		other.expect(t, "")

		again, far := fresh(t)
		if again.MoveFrom(mover.Conn) {
			t.Error("a connection moved twice")
		}
		testutil.Must(again.Write(append([]byte{moveMark}, used[:]...)))
		if err := m.Accept(far); !errors.Is(err, errCannotMove) {
			t.Errorf("a ticket that had been used gave %v", err)
		}
	}
}

func TestATicketWithoutTheKeysDeliversNothing(t *testing.T) {
	var m Movables
	a, b := securePair(t, false)
	m.Add(b.Conn)()
	copied, _ := a.ticket()
	near, far := fresh(t)
	record := append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...)
	testutil.Must(near.Write(append(append([]byte{moveMark}, copied[:]...), record...)))
	if err := m.Accept(far); err != nil {
		t.Fatal(err)
	}
	talk(t, far).expect(t, "")
}
