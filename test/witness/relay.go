package main

import (
	"encoding/json"
	"fmt"
	"net"
	"strings"
)

// baton is a token on its way to another session, with keys that its past holds.
type baton struct {
	Token string
	After []ref
	Keys  []string
	// Resident means that the token has never been in another region.
	Resident bool
}

type peer struct {
	region string
	addr   *net.UDPAddr
}

// relay passes batons between recorders. They go by UDP, so that a partition
// loses them and holds nobody up.
type relay struct {
	conn                        *net.UDPConn
	peers                       []peer
	forResidents, forTravellers chan baton
}

func listen(recorders []string, index int) (*relay, error) {
	r := &relay{forResidents: make(chan baton), forTravellers: make(chan baton)}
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

func (r *relay) send(b baton, to peer) {
	data, _ := json.Marshal(b)              // strings and numbers always encode
	_, _ = r.conn.WriteToUDP(data, to.addr) // a lost baton only means one check fewer
}

// receive drops a baton if no session is idle: one that had waited would test little.
func (r *relay) receive() {
	for buf := make([]byte, 64<<10); ; {
		n, err := r.conn.Read(buf)
		if err != nil {
			return
		}
		var b baton
		if json.Unmarshal(buf[:n], &b) != nil || len(b.Keys) == 0 {
			continue
		}
		inbox := r.forTravellers
		if b.Resident {
			inbox = r.forResidents
		}
		select {
		case inbox <- b:
		default:
		}
	}
}
