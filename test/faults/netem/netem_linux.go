package netem

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// MTU is the largest packet.
const MTU = 1500

const protocolTCP = 6

// Path describes the way between any two hosts, in each direction.
type Path struct {
	RTT           time.Duration
	BitsPerSecond float64
	// Loss is the share of packets that are dropped at random.
	Loss float64
	// SharedBuffer, if set, makes a site's hosts share one link, on which a packet
	// queues for so long at most. Otherwise each pair of hosts has its own.
	SharedBuffer time.Duration
}

// bufferTime is the longest that a packet queues for bandwidth. Later ones are dropped.
const bufferTime = 50 * time.Millisecond

// Network joins hosts. Add them all before any sends.
type Network struct {
	path  Path
	cut   atomic.Bool
	hosts sync.Map // netip.Addr to *os.File
	sites sync.Map // a site's name to the *bottleneck that leaves it
	work  sync.WaitGroup

	firewall firewall
	counts   struct{ bare, small, large, overflowed atomic.Int64 }
}

// SmallBytes is the most payload that counts as Small.
const SmallBytes = 64

// Counts are the packets that the hosts have sent.
type Counts struct {
	// Bare ones have no payload: they are TCP's own acknowledgements and keep-alives.
	Bare, Small, Large int64
	// Overflowed counts those of any size that a full buffer has dropped.
	Overflowed int64
}

// TakeCounts returns the packets since the last call.
func (n *Network) TakeCounts() Counts {
	c := &n.counts
	return Counts{c.bare.Swap(0), c.small.Swap(0), c.large.Swap(0), c.overflowed.Swap(0)}
}

func (n *Network) count(s segment) {
	switch size := s.payload(); {
	case size == 0:
		n.counts.bare.Add(1)
	case size <= SmallBytes:
		n.counts.small.Add(1)
	default:
		n.counts.large.Add(1)
	}
}

// New returns a Network with no hosts.
func New(path Path) *Network {
	return &Network{path: path, firewall: firewall{known: map[[2]netip.AddrPort]bool{}}}
}

// SetCut begins or ends a time in which every packet vanishes, also those on their way.
func (n *Network) SetCut(cut bool) { n.cut.Store(cut) }

// AddHost makes a TUN device for the host with this IPv4 address. The caller moves
// it to the host's namespace, and routes through it.
func (n *Network) AddHost(site, device string, addr netip.Addr) error {
	request, err := unix.NewIfreq(device)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return errors.Join(fmt.Errorf("make %s: %w", device, err), unix.Close(fd))
	}
	tun := os.NewFile(uintptr(fd), device)
	n.hosts.Store(addr, tun)
	shared, _ := n.sites.LoadOrStore(site, &bottleneck{buffer: n.path.SharedBuffer})
	n.work.Go(func() { n.forward(tun, shared.(*bottleneck)) })
	return nil
}

// Close removes the devices.
func (n *Network) Close() {
	n.SetCut(true)
	for _, tun := range n.hosts.Range {
		tun.(*os.File).Close()
	}
	n.work.Wait()
}

type packet struct {
	bytes [MTU]byte
	size  int
	due   time.Time
}

var packets = sync.Pool{New: func() any { return new(packet) }}

// pipe is the way from one host to another.
type pipe struct {
	travelling chan *packet
	*bottleneck
}

// bottleneck is a link at which packets queue, for buffer at most.
type bottleneck struct {
	buffer time.Duration
	mu     sync.Mutex
	// freeAt is when the last packet will have left.
	freeAt time.Time
}

// forward takes what one host sends, until its device is closed.
func (n *Network) forward(from *os.File, shared *bottleneck) {
	pipes := map[netip.Addr]*pipe{}
	for p := new(packet); ; {
		var err error
		if p.size, err = from.Read(p.bytes[:]); err != nil {
			break
		}
		const version, protocolAt = 4, 9
		s := segment(p.bytes[:p.size])
		if s[0]>>4 != version || s[protocolAt] != protocolTCP || n.cut.Load() || rand.Float64() < n.path.Loss {
			continue
		}
		n.count(s)
		if pass, reset := n.firewall.check(s); !pass {
			if reset {
				answer := s.reset()
				time.AfterFunc(n.path.RTT, func() { _, _ = from.Write(answer) }) // a host that is down loses it
			}
			continue
		}
		to := s.destination().Addr()
		if pipes[to] == nil {
			pipes[to] = n.newPipe(to, shared)
		}
		switch way := pipes[to]; {
		case way == nil:
		case way.admit(p, n.path):
			way.travelling <- p
			p = packets.Get().(*packet)
		default:
			n.counts.overflowed.Add(1)
		}
	}
	for _, way := range pipes {
		if way != nil {
			close(way.travelling)
		}
	}
}

// newPipe returns nil if no host has the address.
func (n *Network) newPipe(to netip.Addr, shared *bottleneck) *pipe {
	tun, ok := n.hosts.Load(to)
	if !ok {
		return nil
	}
	way := &pipe{travelling: make(chan *packet, 1<<16), bottleneck: shared}
	if n.path.SharedBuffer == 0 {
		way.bottleneck = &bottleneck{buffer: bufferTime}
	}
	n.work.Go(func() {
		for p := range way.travelling {
			time.Sleep(time.Until(p.due))
			if !n.cut.Load() {
				_, _ = tun.(*os.File).Write(p.bytes[:p.size]) // a host that is down loses it
			}
			packets.Put(p)
		}
	})
	return way
}

// admit sets when p arrives, unless the buffer is full.
func (b *bottleneck) admit(p *packet, path Path) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	wait := max(b.freeAt.Sub(now), 0)
	if wait > b.buffer {
		return false
	}
	b.freeAt = now.Add(wait + time.Duration(float64(8*p.size)/path.BitsPerSecond*float64(time.Second)))
	p.due = b.freeAt.Add(path.RTT / 2)
	return true
}
