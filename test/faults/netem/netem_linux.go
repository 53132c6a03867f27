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

// Path describes the way between any two hosts, in each direction.
type Path struct {
	RTT           time.Duration
	BitsPerSecond float64
	// Loss is the share of packets that are dropped at random.
	Loss float64
}

// bufferTime is the longest that a packet queues for bandwidth. Later ones are dropped.
const bufferTime = 50 * time.Millisecond

// Network joins hosts. Add them all before any sends.
type Network struct {
	path  Path
	cut   atomic.Bool
	hosts sync.Map // netip.Addr to *os.File
	work  sync.WaitGroup
}

// New returns a Network with no hosts.
func New(path Path) *Network { return &Network{path: path} }

// SetCut begins or ends a time in which every packet vanishes, also those on their way.
func (n *Network) SetCut(cut bool) { n.cut.Store(cut) }

// AddHost makes a TUN device for the host with this IPv4 address. The caller moves
// it to the host's namespace, and routes through it.
func (n *Network) AddHost(device string, addr netip.Addr) error {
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
	n.work.Go(func() { n.forward(tun) })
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
	// freeAt is when the last packet will have left.
	freeAt time.Time
}

// forward takes what one host sends, until its device is closed.
func (n *Network) forward(from *os.File) {
	pipes := map[netip.Addr]*pipe{}
	for p := new(packet); ; {
		var err error
		if p.size, err = from.Read(p.bytes[:]); err != nil {
			break
		}
		const version, destinationAt = 4, 16
		if p.bytes[0]>>4 != version || n.cut.Load() || rand.Float64() < n.path.Loss {
			continue
		}
		to := netip.AddrFrom4([4]byte(p.bytes[destinationAt:]))
		if pipes[to] == nil {
			pipes[to] = n.newPipe(to)
		}
		if way := pipes[to]; way != nil && way.admit(p, n.path) {
			p = packets.Get().(*packet)
		}
	}
	for _, way := range pipes {
		if way != nil {
			close(way.travelling)
		}
	}
}

// newPipe returns nil if no host has the address.
func (n *Network) newPipe(to netip.Addr) *pipe {
	tun, ok := n.hosts.Load(to)
	if !ok {
		return nil
	}
	way := &pipe{travelling: make(chan *packet, 1<<16)}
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

// admit sends p on its way, unless the buffer is full.
func (way *pipe) admit(p *packet, path Path) bool {
	now := time.Now()
	wait := max(way.freeAt.Sub(now), 0)
	if wait > bufferTime {
		return false
	}
	way.freeAt = now.Add(wait + time.Duration(float64(8*p.size)/path.BitsPerSecond*float64(time.Second)))
	p.due = way.freeAt.Add(path.RTT / 2)
	way.travelling <- p
	return true
}
