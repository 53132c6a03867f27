package wire

import "github.com/waypoint-cache/waypoint/internal/keyspace"

// LoadOptions are those of a read that may be followed by a fill.
type LoadOptions struct {
	// Prefix makes a miss of any value that does not begin with it.
	Prefix []byte
	// Loader, unless zero, asks for the key's lease. A miss is then described only
	// if that loader holds it. With Release, it gives the lease up.
	Loader  uint64
	Release bool
	// Probe asks for a description of the key even if it has a value, and not for that.
	Probe bool
}

// Leases reports whether the request is about a lease.
func (m *Request) Leases() bool { return m.Load != nil && m.Load.Loader != 0 }

// loadOptions walks options, or nil. What it reads is the caller's to keep.
func (c *codec) loadOptions(options **LoadOptions) {
	present := *options != nil
	c.flags(&present)
	if !present {
		*options = nil
		return
	}
	if c.reading {
		*options = new(LoadOptions)
	}
	o := *options
	c.bytes(&o.Prefix, keyspace.MaxKeyBytes)
	c.uint(&o.Loader)
	c.flags(&o.Release, &o.Probe)
	if c.reading {
		o.Prefix = append([]byte(nil), o.Prefix...)
	}
}
