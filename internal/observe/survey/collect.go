package survey

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

const (
	// patience allows for a TLS handshake and a request over the longest link.
	patience     = 1500 * time.Millisecond
	maxBodyBytes = 16 << 20
)

var errNotReady = errors.New("it is not ready")

// Asker makes requests to nodes' HTTP addresses.
type Asker struct {
	Transport http.RoundTripper
	Scheme    string
}

// Plain asks without TLS or a credential.
func Plain() Asker { return Asker{&http.Transport{}, "http"} }

// WithKeys asks as a client of the cluster whose keys are in dir, if there is a dir.
func WithKeys(dir string) (Asker, error) {
	client, err := secure.HTTPClient(dir, secure.ClientPasswordFile)
	return Asker{client.Transport, "http"}, err
}

// Survey is what the nodes of a cluster said at about one time.
type Survey struct {
	Map     *topology.Map
	Reports map[topology.NodeID]*Report
	// Silent says why each of the other nodes gave no report.
	Silent map[topology.NodeID]error
}

// patient bounds a request, but for the lookup of its host. The resolver bounds that, and a slow
// name server is no fault of the node's.
func patient(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { timer.Stop() },
		DNSDone:  func(httptrace.DNSDoneInfo) { timer.Reset(patience) },
	}), func() { timer.Stop(); cancel(nil) }
}

func (a Asker) get(ctx context.Context, addr, path string, into any) error {
	ctx, cancel := patient(ctx)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, (&url.URL{Scheme: a.Scheme, Host: addr}).String()+path, nil)
	if err != nil {
		return err
	}
	request.Close = true
	reply, err := a.Transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusServiceUnavailable {
		return errNotReady
	} else if reply.StatusCode != http.StatusOK {
		return errors.New("HTTP " + reply.Status)
	}
	if into == nil {
		return nil
	}
	return json.NewDecoder(io.LimitReader(reply.Body, maxBodyBytes)).Decode(into)
}

// Probe asks for AlivePath or ReadyPath, and returns nil if the node says yes.
func (a Asker) Probe(ctx context.Context, addr, path string) error {
	return a.get(ctx, addr, path, nil)
}

// Report returns one node's.
func (a Asker) Report(ctx context.Context, addr string) (report Report, err error) {
	err = a.get(ctx, addr, ReportPath, &report)
	return report, err
}

// Joined returns nil once a node of the home region is ready, and hears from
// each of the regions, all of them founded.
func (a Asker) Joined(ctx context.Context, addr, home string, regions []string) error {
	report, err := a.Report(ctx, addr)
	if err != nil {
		return err
	} else if !report.Ready {
		return errNotReady
	}
	var m topology.Map
	if err := a.get(ctx, addr, MapPath, &m); err != nil {
		return err
	}
	for _, name := range regions {
		r := slices.IndexFunc(m.Regions[:], func(r *topology.Region) bool { return r != nil && r.Name == name })
		if r < 0 || !m.Regions[r].Retired && (m.Regions[r].Founding || name != home && report.Cut[r] == 0) {
			return fmt.Errorf("it has not heard that %s serves", name)
		}
	}
	return nil
}

// FindMap returns the map of whichever node answers first. It begins with the
// first address, and tries the next whenever there is no prompt answer.
func (a Asker) FindMap(ctx context.Context, addrs []string) (*topology.Map, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		m   *topology.Map
		err error
	}
	answers := make(chan answer, len(addrs))
	err := errors.New("no HTTP address of a node is known")
	for asked, failed := 0, 0; failed < len(addrs); {
		if asked < len(addrs) {
			go func(addr string) {
				var m topology.Map
				switch err := a.get(ctx, addr, MapPath, &m); {
				case errors.Is(err, errNotReady):
					answers <- answer{err: fmt.Errorf("the node at %s is still starting; its log says what it waits for", addr)}
				case err != nil:
					answers <- answer{err: fmt.Errorf("no node answers at %s (%w); it must be an --http-listen address, and a secure cluster needs --keys", addr, err)}
				case m.Cluster == 0 || m.Shards < 1:
					answers <- answer{err: fmt.Errorf("%s is not part of a Waypoint cluster", addr)}
				default:
					answers <- answer{m: &m}
				}
			}(addrs[asked])
			asked++
		}
		select {
		case got := <-answers:
			if err = got.err; err == nil {
				return got.m, nil
			}
			failed++
		case <-time.After(50 * time.Millisecond):
		}
	}
	return nil, err
}

// Collect asks every node of m at once.
func (a Asker) Collect(ctx context.Context, m *topology.Map) *Survey {
	return a.collect(ctx, m, ReportPath)
}

// CollectFor also asks them where a token gets LOST.
func (a Asker) CollectFor(ctx context.Context, m *topology.Map, t *token.Token) *Survey {
	return a.collect(ctx, m, ReportPath+"?"+url.Values{TokenParameter: {t.String()}}.Encode())
}

func (a Asker) collect(ctx context.Context, m *topology.Map, path string) *Survey {
	s := &Survey{m, map[topology.NodeID]*Report{}, map[topology.NodeID]error{}}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, region := range s.regions() {
		for _, n := range region.Nodes {
			wg.Go(func() {
				var report Report
				err := a.get(ctx, n.HTTPAddr, path, &report)
				if err == nil && report.Name != n.Name {
					err = fmt.Errorf("%q answers at its address", report.Name)
				}
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					s.Silent[n.ID] = err
				} else {
					s.Reports[n.ID] = &report
				}
			})
		}
	}
	wg.Wait()
	return s
}
