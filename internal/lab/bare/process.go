//go:build linux

package main

import (
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"github.com/waypoint-cache/waypoint/internal/auth/secure"
	"github.com/waypoint-cache/waypoint/internal/lab/fleet"
)

const (
	// farRound is how often other regions are written to. Like every time here, it is in µs.
	farRound  = 24_000
	ringBytes = 4 << 20
)

// process is a node, or its machine's relay. One loop does all of its work, in fixed rounds.
type process struct {
	plan       *fleet.Plan
	keys       *secure.Ring
	round, now int64
	oneTrip    bool

	machine, node, region int
	// first is the region's first machine, and groups counts those of a region.
	first, perRegion, nodes, regions, groups int

	epoll    int
	arrivals chan *conn
	conns    []*conn // by descriptor
	up, down []*ring // to and from the relay, for each node

	entry
	replica
	relay
}

// run takes the arguments of "waypoint serve" or "waypoint relay", as a fleet gives them.
func run(args []string) {
	runtime.GOMAXPROCS(2)
	p := &process{arrivals: make(chan *conn, 1024), epoll: must(syscall.EpollCreate1(0))}
	if args[0] == "relay" {
		p.join(filepath.Dir(valueOf("--socket", args)))
		p.runRelay()
	}
	dir := valueOf("--dir", args)
	p.join(filepath.Dir(dir))
	_, port, _ := net.SplitHostPort(valueOf("--listen", args))
	p.node = (must(strconv.Atoi(port)) - p.plan.Port) / 3
	p.runNode(dir, must(strconv.Atoi(valueOf("--memory-limit", args))))
}

func valueOf(flag string, args []string) string { return args[slices.Index(args, flag)+1] }

// join works out the process's place from the plan in dir.
func (p *process) join(dir string) {
	p.plan = must(fleet.Open(dir))
	p.round = must(time.ParseDuration(valueOf("--round", p.plan.ServeArgs))).Microseconds()
	p.oneTrip = valueOf("--one-trip", p.plan.ServeArgs) == "true"
	host := p.plan.Hosts[p.plan.Index]
	p.machine, p.nodes, p.perRegion = p.plan.Index, host.Nodes, perRegion(p.plan.Hosts)
	p.region, p.regions, p.groups = p.machine/p.perRegion, len(p.plan.Hosts)/p.perRegion, p.perRegion*p.nodes/3
	p.first = p.region * p.perRegion
	p.keys = must(secure.Open(p.plan.Keys, []string{host.Name}, slog.Default()))

	// The file must be in memory, or the kernel would write the rings to the disk.
	f := must(os.OpenFile(ringsPath(p.plan), os.O_RDWR, 0))
	defer f.Close()
	memory := must(syscall.Mmap(int(f.Fd()), 0, 2*ringBytes*p.nodes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))
	for pair := range slices.Chunk(memory, 2*ringBytes) {
		p.up, p.down = append(p.up, newRing(pair[:ringBytes])), append(p.down, newRing(pair[ringBytes:]))
	}
}

func ringsPath(plan *fleet.Plan) string {
	return "/dev/shm/waypoint-bare-" + strconv.Itoa(plan.Port) + "-" + strconv.Itoa(plan.Index)
}

// seat returns where replica r of a group is.
func (p *process) seat(group, r int) (machine, node int) {
	place := 3*group + r
	return p.first + place%p.perRegion, place / p.perRegion
}

// listen takes clients, or other relays if peer is set.
func (p *process) listen(port int, peer bool) {
	l := must(net.Listen("tcp", p.plan.ListenAddr(port)))
	go func() {
		for {
			go p.adopt(must(l.Accept()), peer, -1)
		}
	}()
}

// sleep waits for the next multiple of tick, unless this round has passed it.
func (p *process) sleep(tick int64) {
	if next := (p.now/tick + 1) * tick; next > time.Now().UnixMicro() {
		at := syscall.NsecToTimespec(next * 1000)
		_, _, _ = syscall.RawSyscall6(syscall.SYS_CLOCK_NANOSLEEP, 0, 1, uintptr(unsafe.Pointer(&at)), 0, 0, 0)
	}
	p.now = time.Now().UnixMicro()
}

// poll reads every connection that has input.
func (p *process) poll() {
	for len(p.arrivals) > 0 {
		c := <-p.arrivals
		for len(p.conns) <= c.fd {
			p.conns = append(p.conns, nil)
		}
		p.conns[c.fd] = c
		if c.peer {
			p.links[c.machine] = c
			p.linked++
		}
		check(syscall.EpollCtl(p.epoll, syscall.EPOLL_CTL_ADD, c.fd, &syscall.EpollEvent{Events: syscall.EPOLLIN, Fd: int32(c.fd)}))
		p.read(c) // the handshake may have read ahead
	}
	var events [64]syscall.EpollEvent
	n, _, errno := syscall.RawSyscall6(syscall.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&events)), 64, 0, 0, 0)
	if errno == 0 {
		for _, e := range events[:n] {
			p.read(p.conns[e.Fd])
		}
	}
}

func (p *process) read(c *conn) {
	if c.fill(); c.peer {
		c.consume(p.route(c.in))
	} else {
		c.consume(p.commands(c))
	}
}
