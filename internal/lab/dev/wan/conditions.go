package wan

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Conditions are the cuts and clock offsets of a cluster, by node index. They
// live in a file that every process maps, so a change is in force on all nodes
// at once, also on those that are paused or yet to start.
type Conditions struct {
	memory []byte
	skews  []atomic.Int64
	cuts   []atomic.Bool // from*nodes + to
}

// OpenConditions maps the file at path, which it creates if need be.
func OpenConditions(path string, nodes int) (*Conditions, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	skewBytes := nodes * int(unsafe.Sizeof(atomic.Int64{}))
	size := skewBytes + nodes*nodes*int(unsafe.Sizeof(atomic.Bool{}))
	memory, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(err, f.Truncate(int64(size))); err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return &Conditions{
		memory: memory,
		skews:  unsafe.Slice((*atomic.Int64)(unsafe.Pointer(&memory[0])), nodes),
		cuts:   unsafe.Slice((*atomic.Bool)(unsafe.Pointer(&memory[skewBytes])), nodes*nodes),
	}, nil
}

// Close unmaps the file. Nothing may use c afterwards.
func (c *Conditions) Close() error { return unix.Munmap(c.memory) }

// Cut stops what one node sends to another.
func (c *Conditions) Cut(from, to int) { c.cuts[from*len(c.skews)+to].Store(true) }

func (c *Conditions) isCut(from, to int) bool { return c.cuts[from*len(c.skews)+to].Load() }

// Heal ends every cut.
func (c *Conditions) Heal() {
	for i := range c.cuts {
		c.cuts[i].Store(false)
	}
}

// Skew returns how far a node's wall clock is ahead.
func (c *Conditions) Skew(node int) time.Duration { return time.Duration(c.skews[node].Load()) }

// SetSkew sets how far a node's wall clock is ahead.
func (c *Conditions) SetSkew(node int, d time.Duration) { c.skews[node].Store(int64(d)) }
