package netem

import (
	"encoding/binary"
	"net/netip"
	"sync"
)

// TCP's flags.
const syn, rst, ack = 0x02, 0x04, 0x10

// segment is an IPv4 packet that holds TCP.
type segment []byte

func (s segment) tcp() []byte { return s[s[0]&0x0f*4:] }
func (s segment) flags() byte { return s.tcp()[13] }

func (s segment) payload() int { return len(s.tcp()) - int(s.tcp()[12]>>4)*4 }

func (s segment) source() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(s[12:])), binary.BigEndian.Uint16(s.tcp()))
}

func (s segment) destination() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(s[16:])), binary.BigEndian.Uint16(s.tcp()[2:]))
}

// reset returns the packet that a host with no such connection would answer with.
func (s segment) reset() segment {
	const ttl, headers = 64, 40
	r := make(segment, headers)
	r[0], r[3], r[8], r[9] = 0x45, headers, ttl, protocolTCP
	copy(r[12:], s[16:20])
	copy(r[16:], s[12:16])
	binary.BigEndian.PutUint16(r[10:], checksum(0, r[:20]))
	tcp := r.tcp()
	copy(tcp, s.tcp()[2:4])
	copy(tcp[2:], s.tcp()[:2])
	copy(tcp[4:], s.tcp()[8:12]) // its sequence number is what s acknowledges
	tcp[12], tcp[13] = 5<<4, rst
	binary.BigEndian.PutUint16(tcp[16:], checksum(protocolTCP+uint32(len(tcp)), r[12:]))
	return r
}

// checksum is that of RFC 1071, for a short and even number of bytes.
func checksum(sum uint32, b []byte) uint16 {
	for ; len(b) > 0; b = b[2:] {
		sum += uint32(binary.BigEndian.Uint16(b))
	}
	sum = sum>>16 + sum&0xffff
	return ^uint16(sum + sum>>16)
}

// Refusal is what a firewall does with a packet of a connection that it does not know.
type Refusal int

// The sender hears nothing, or gets a reset a round trip later.
const (
	Drop Refusal = iota
	Reset
)

// firewall passes the connections whose beginning it has seen.
type firewall struct {
	mu      sync.Mutex
	known   map[[2]netip.AddrPort]bool
	refusal Refusal
}

// Forget empties the firewall's table. New connections pass at once.
func (n *Network) Forget(refusal Refusal) {
	f := &n.firewall
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.known)
	f.refusal = refusal
}

// check reports whether s may pass, and if not, whether to answer with a reset.
func (f *firewall) check(s segment) (pass, reset bool) {
	from, to := s.source(), s.destination()
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.flags()&(syn|ack) == syn {
		f.known[[2]netip.AddrPort{from, to}], f.known[[2]netip.AddrPort{to, from}] = true, true
	}
	pass = f.known[[2]netip.AddrPort{from, to}]
	return pass, !pass && f.refusal == Reset && s.flags()&rst == 0
}
