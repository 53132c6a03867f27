package control

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// packet is a State as it travels: encoded once, and compressed.
// A node is often offered one version by several peers at once, and can tell
// from the outside that it need not decode it again.
type packet struct {
	Index   stamp.Region `json:"index"`
	Version uint64       `json:"version"`
	Gzip    []byte       `json:"gzip"`
}

func pack(s *State) packet {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	// A bytes.Buffer takes whatever it is given.
	_, _ = w.Write(encode(s))
	_ = w.Close()
	return packet{s.Index, s.Version, out.Bytes()}
}

func (p packet) unpack() (s *State, err error) {
	r, err := gzip.NewReader(bytes.NewReader(p.Gzip))
	if err != nil {
		return nil, err
	}
	if err := json.NewDecoder(io.LimitReader(r, maxMessageBytes)).Decode(&s); err != nil {
		return nil, err
	}
	if s == nil || s.Index != p.Index || s.Version != p.Version {
		return nil, fmt.Errorf("a packet does not hold version %d of region %d", p.Version, p.Index)
	}
	return s, nil
}

func (all states) lacks(p packet) bool {
	return p.Index < stamp.MaxRegions && (all[p.Index] == nil || all[p.Index].Version < p.Version)
}

// adoptPackets is adopt for States that came from a peer in some region. The caller holds mu.
func (a *Agent) adoptPackets(list []packet, region string) {
	var fresh []*State
	for _, p := range list {
		if !a.states.lacks(p) {
			continue
		}
		s, err := p.unpack()
		if err != nil {
			a.cfg.Log.Warn("ignored a region's state", "error", err)
			continue
		}
		if !s.Retired || a.believesRetirement(s, region) {
			fresh, a.packed[p.Index] = append(fresh, s), packed{s, p}
		}
	}
	a.adopt(fresh...)
}

// believesRetirement reports whether to take a peer's word, in some region, that s is retired. Two regions
// that gave each other up behind a cut would otherwise both stop for good. The caller holds mu.
func (a *Agent) believesRetirement(s *State, region string) bool {
	switch from := a.states.named(region); {
	case from != nil && from.Retired:
		return false
	case s.Name != a.cfg.Region:
		return true
	case a.states.named(s.Name) == nil: // its own side may have retired the peer's, and gets time to say so
		return time.Since(a.started) >= ownSideWait
	}
	// A neighbour that missed such a retirement may have believed the other side. A retirement that
	// counts comes from the other regions too.
	return region != a.cfg.Region || a.states.first(func(o *State) bool { return o.Retired && !o.WoundDown }) == nil
}

// packed remembers the packet of a State.
type packed struct {
	state  *State
	packet packet
}

// packetsFor returns what a peer with those versions lacks. The caller holds mu.
func (a *Agent) packetsFor(theirs versions) (list []packet) {
	for _, s := range a.states.newerThan(theirs) {
		if a.packed[s.Index].state != s {
			a.packed[s.Index] = packed{s, pack(s)}
		}
		list = append(list, a.packed[s.Index].packet)
	}
	return list
}
