package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"strings"
	"sync"
)

// baton is a token on its way to another session, with keys that its past holds.
type baton struct {
	Token string
	After []ref
	Keys  []string
	// Resident means that the token has never been in another region.
	Resident bool
	// Roams means that it is for a session that uses scopes.
	Roams bool
	// Marked means that Token is a stream's header, which covers After only at a barrier.
	Marked bool
}

// message is a baton or, without one, a ping.
type message struct {
	Baton *baton `json:",omitempty"`
	Run   int64
	From  int
	Sent  micros
}

type peer struct {
	region string
	addr   *net.UDPAddr
}

// relay passes batons and pings between recorders. They go by UDP, so that a
// partition loses them and holds nobody up.
type relay struct {
	conn                                                  *net.UDPConn
	peers                                                 []peer
	forResidents, forTravellers, forRoamers, forReceivers chan baton

	run   int64
	index int
	now   func() micros
	mu    sync.Mutex
	pings map[int][]ping // guarded by mu
}

func listen(recorders []string, index int, run int64, now func() micros) (*relay, error) {
	r := &relay{
		forResidents: make(chan baton), forTravellers: make(chan baton), forRoamers: make(chan baton), forReceivers: make(chan baton),
		run: run, index: index, now: now, pings: map[int][]ping{},
	}
	for _, text := range recorders {
		region, host, _ := strings.Cut(text, "=")
		addr, err := net.ResolveUDPAddr("udp", host)
		if err != nil || addr.Port == 0 {
			return nil, fmt.Errorf("recorder %q is not a known REGION=HOST:PORT", text)
		}
		r.peers = append(r.peers, peer{region, addr})
	}
	own := *r.peers[index].addr
	if !strings.HasSuffix(recorders[index], "="+own.String()) {
		own.IP = nil // as in a fleet, a host given by name listens on every interface
	}
	var err error
	if r.conn, err = net.ListenUDP("udp", &own); err != nil {
		return nil, err
	}
	go r.receive()
	return r, nil
}

func (r *relay) send(b *baton, to peer) {
	data, _ := json.Marshal(message{b, r.run, r.index, r.now()}) // strings and numbers always encode
	_, _ = r.conn.WriteToUDP(data, to.addr)                      // any message may be lost
}

func (r *relay) ping() {
	for i, to := range r.peers {
		if i != r.index {
			r.send(nil, to)
		}
	}
}

// heard returns the pings so far.
func (r *relay) heard() map[int][]ping {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.pings)
}

// lead is the most by which this recorder's clock now leads another's.
func (r *relay) lead() (most micros) {
	for _, pings := range r.heard() {
		last := pings[len(pings)-1]
		most = max(most, last.Received-last.Sent)
	}
	return most
}

func (r *relay) receive() {
	for buf := make([]byte, 64<<10); ; {
		n, err := r.conn.Read(buf)
		if err != nil {
			return
		}
		received := r.now()
		var m message
		switch {
		case json.Unmarshal(buf[:n], &m) != nil || m.Run != r.run:
		case m.Baton == nil:
			r.mu.Lock()
			r.pings[m.From] = append(r.pings[m.From], ping{m.Sent, received})
			r.mu.Unlock()
		case len(m.Baton.Keys) > 0:
			r.offer(*m.Baton)
		}
	}
}

// offer drops a baton if no session is idle: one that had waited would test little.
func (r *relay) offer(b baton) {
	inbox := r.forTravellers
	switch {
	case b.Marked:
		inbox = r.forReceivers
	case b.Resident:
		inbox = r.forResidents
	case b.Roams:
		inbox = r.forRoamers
	}
	select {
	case inbox <- b:
	default:
	}
}
