package control

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/transport/link"
)

const (
	kindControl link.Kind = "control"
	kindRaft    link.Kind = "raft"
)

// message is both halves of the one call that agents make to each other. Every
// call swaps reports and newer States; the other fields ask for more.
type message struct {
	Cluster uint32   `json:"cluster,omitempty"`
	From    Report   `json:"from"`
	States  []packet `json:"states,omitempty"`
	// To guards against an address that has passed to another node.
	To address `json:"to,omitzero"`

	// Lost asks to be kept as a contact, and WantContacts for those kept.
	Lost         bool      `json:"lost,omitempty"`
	WantContacts bool      `json:"want_contacts,omitempty"`
	Contacts     []contact `json:"contacts,omitempty"`
	// WantVitals asks for Report.Vitals.
	WantVitals bool `json:"want_vitals,omitempty"`
	// Seal is the term of a Raft group that the caller is about to bootstrap.
	Seal    uint32   `json:"seal,omitempty"`
	Command *Command `json:"command,omitempty"`
}

// callSeed calls any one seed, for what it may know.
func (a *Agent) callSeed(ask message) {
	if seeds := a.cfg.Seeds; len(seeds) > 0 {
		if list, err := a.resolve(a.ctx, pick(seeds)); err == nil {
			_, _ = a.exchange(a.ctx, pick(list), ask)
		}
	}
}

func pick[T any](list []T) T { return list[rand.IntN(len(list))] }

func (a *Agent) listen() {
	a.client = &http.Client{Transport: &http.Transport{
		DialContext: func(_ context.Context, _, addr string) (net.Conn, error) {
			// The transport's own context outlives the call that it dials for.
			ctx, cancel := context.WithTimeout(a.ctx, callTimeout)
			defer cancel()
			return a.cfg.Network.Dial(ctx, addr, kindControl)
		},
		IdleConnTimeout:    idleTimeout,
		DisableCompression: true,
	}}
	a.server = &http.Server{
		Handler:     http.HandlerFunc(a.answer),
		ReadTimeout: 2 * idleTimeout,
		ErrorLog:    slog.NewLogLogger(a.cfg.Log.Handler(), slog.LevelDebug),
	}
	calls := a.cfg.Network.Listen(kindControl)
	a.votes = a.cfg.Network.Listen(kindRaft)
	a.tasks.Go(func() { _ = a.server.Serve(calls) }) // ends with Close
	a.tasks.Go(a.acceptVotes)
}

// exchange makes one call, and a second if the peer turns out to lack States.
func (a *Agent) exchange(ctx context.Context, to address, ask message) (*Report, error) {
	reply, err := a.call(ctx, to, ask)
	if err != nil {
		return nil, err
	}
	if all, _ := a.watch(); all.newerThan(reply.From.Versions) != nil {
		_, _ = a.call(ctx, to, message{}) // the next exchange tries again
	}
	return &reply.From, nil
}

// exchangeAll calls at once, and has nil for each that did not answer.
func (a *Agent) exchangeAll(ctx context.Context, list []address, ask message) ([]*Report, error) {
	reports, errs := make([]*Report, len(list)), make([]error, len(list))
	var calls sync.WaitGroup
	for i, to := range list {
		calls.Go(func() { reports[i], errs[i] = a.exchange(ctx, to, ask) })
	}
	calls.Wait()
	return reports, cmp.Or(errs...)
}

// tell brings this node's States to those that answer. The rest get them later.
func (a *Agent) tell(ctx context.Context, list []address) { _, _ = a.exchangeAll(ctx, list, message{}) }

func (a *Agent) call(ctx context.Context, to address, ask message) (*message, error) {
	ask.To, ask.From = to, a.report(false)
	a.mu.Lock()
	ask.Cluster = a.states.cluster()
	if theirs, ok := a.versions[to]; ok {
		ask.States = append(ask.States, a.packetsFor(theirs)...)
		delete(a.versions, to) // so that States are not sent to a dead node again and again
	}
	a.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var reply message
	if err := Post(ctx, a.client, "http://"+to.PeerAddr+"/", ask, &reply); err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.versions[to] = reply.From.Versions
	a.hear(&reply)
	return &reply, nil
}

func (a *Agent) answer(w http.ResponseWriter, r *http.Request) {
	serveJSON(w, r, func(ask *message) (any, error) {
		if err := a.receive(ask); err != nil {
			return nil, err
		}
		if ask.Command != nil {
			if err := a.obey(r.Context(), *ask.Command); err != nil {
				return nil, err
			}
		}
		reply := message{From: a.report(ask.WantVitals)}
		a.mu.Lock()
		defer a.mu.Unlock()
		reply.States = a.packetsFor(ask.From.Versions)
		if ask.Lost {
			reply.From.Crowd, reply.From.Sought = len(a.contacts), a.cfg.Network.Sought()
		}
		a.versions[ask.From.address()] = a.states.versions()
		if ask.WantContacts {
			reply.Contacts = a.contactsFor(ask.From.Region)
		}
		return reply, nil
	})
}

func (a *Agent) receive(ask *message) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if to := ask.To; to.Name != "" && (to.Name != a.cfg.Self.Name || to.Region != a.cfg.Region) {
		return fmt.Errorf("%s is now %q of region %q", to.PeerAddr, a.cfg.Self.Name, a.cfg.Region)
	}
	if ours := a.states.cluster(); ours != 0 && ask.Cluster != 0 && ours != ask.Cluster {
		return fmt.Errorf("%q is in cluster %08x, not %08x", a.cfg.Self.Name, ours, ask.Cluster)
	}
	a.hear(ask)
	if ask.Lost && ask.From.Process != a.process {
		a.calledAt = time.Now()
		a.remember(contact{Region: ask.From.Region, Node: ask.From.Node, Permitted: ask.From.Permitted, direct: true})
	}
	if ask.Seal != 0 {
		return a.seal(ask.Seal)
	}
	return nil
}

// hear takes in what a request or a reply tells. The caller holds mu.
func (a *Agent) hear(m *message) {
	a.adoptPackets(m.States, m.From.Region)
	for _, c := range m.Contacts {
		a.remember(c)
	}
	from := m.From
	s := a.states.named(from.Region)
	if s == nil {
		return
	}
	a.hearPermit(s, &from)
	switch current := uint32(from.Versions[s.Index]>>termShift) == s.term(); {
	case from.Leading && current:
		a.leaders[from.Region] = from.Name
		if from.Region == a.cfg.Region {
			a.ledAt, a.ledBy = time.Now(), from.Name
		}
	case a.leaders[from.Region] == "" || a.leaders[from.Region] == from.Name:
		a.leaders[from.Region] = from.Leader
	}
	if a.tenure != nil && from.Region == a.cfg.Region && from.Vetted {
		a.tenure.record(s, from)
	}
}

// leaderOf returns the address of a region's leader, if one is known.
func (a *Agent) leaderOf(s *State) (address, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	n, ok := s.Member(a.leaders[s.Name])
	return addressOf(s.Name, n), ok
}

// doubt forgets a leader that did not answer.
func (a *Agent) doubt(leader address) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.leaders[leader.Region] == leader.Name {
		delete(a.leaders, leader.Region)
	}
}
