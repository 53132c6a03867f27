package control

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"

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
//
// A retired region retires no other. Two that gave each other up behind a cut would both stop for good.
func (a *Agent) adoptPackets(list []packet, region string) {
	var fresh []*State
	from := a.states.named(region)
	for _, p := range list {
		if !a.states.lacks(p) || p.Version == retiredVersion && from != nil && from.Retired {
			continue
		}
		s, err := p.unpack()
		if err != nil {
			a.cfg.Log.Warn("ignored a region's state", "error", err)
			continue
		}
		fresh, a.packed[p.Index] = append(fresh, s), packed{s, p}
	}
	a.adopt(fresh...)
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
