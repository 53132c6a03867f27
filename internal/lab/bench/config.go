// Package bench runs the booking workload against a cache and checks every
// answer.
//
// The load is open loop: sessions arrive on a schedule drawn from the seed,
// whatever the cache does. Bookings, shoppers and fare feeds each have a file.
// Package truth judges the answers, driver reaches the cache, and report adds up
// the results.
package bench

import (
	"errors"
	"fmt"
	"time"
)

// Config describes a run. Its fields are the flags of "waypoint bench", and
// results stay comparable between versions only while its defaults stand.
type Config struct {
	Rate        float64       `default:"2000" help:"Operations a second, over all generators. One key read or written is one operation."`
	Duration    time.Duration `default:"60s" help:"How long to measure, in whole seconds. 0 only preloads."`
	Warmup      time.Duration `default:"2s" help:"How long to run before measuring."`
	Keys        int           `default:"10000" help:"Number of fares."`
	Preload     int           `default:"-1" help:"How many of the most popular fares to write first. -1 is all. 0 uses those of an earlier --duration 0s with this seed."`
	PreloadRate float64       `help:"The most fares a second to preload, over all generators. 0 is as fast as every region takes them."`
	FeedRate    int           `default:"25" help:"The most writes a second of one fare feed. Lower it where a write takes over 30 ms."`
	ValueSize   int           `default:"300" help:"Mean size of a value, in bytes."`
	Values      string        `enum:"random,json" default:"random" help:"What values hold: random bytes, which do not compress, or JSON about fares (${enum})."`
	Seed        uint64        `help:"Seed for key names, values and arrivals. Random by default."`
	DropToken   bool          `help:"Start every call with a new token, to show the stale reads that follow."`
	Hot         string        `enum:"none,reads,writes" default:"none" help:"Give one key half of all reads, or of all writes (${enum})."`
	Scoped      bool          `help:"Keep each booking's cart and holds in the region where it began. The first generator declares a scope for each region."`
	Verify      bool          `help:"Afterwards, check that every region holds every acknowledged write."`
	Local       bool          `help:"Keep copies of fares in each client's process. The main job does not."`
	Trace       uint64        `placeholder:"N" help:"Put the calls of one booking in N in the record, for bench/fleet/calls.py."`

	Timeout     time.Duration `default:"5s" help:"How long one call is retried before its session is aborted."`
	MaxSessions int           `default:"50000" help:"Most sessions under way in one generator. Arrivals beyond it are shed and reported."`

	Fault   []Fault         `sep:"none" group:"Faults" placeholder:"SPEC" help:"A fault to cause on a dev cluster, such as 'at=20s pause us-east-1 for 2s'. Repeatable."`
	FaultAt []time.Duration `group:"Faults" placeholder:"TIME" help:"When, after the start, a fault is caused from outside."`
	Crowd   Crowd           `group:"Faults" placeholder:"SPEC" help:"Sessions that move onto nodes or hosts all at once, as soon as those have restarted, such as 'at=20s 10000 us-east-1'."`

	Region     []string `group:"Several generators" help:"Put load only on these regions."`
	Near       []string `group:"Several generators" placeholder:"NAME" help:"Enter only through these nodes, zones or hosts."`
	Generators []Peer   `group:"Several generators" placeholder:"REGION=HOST:PORT" help:"Every generator of the run, in the same order for all."`
	Roam       bool     `group:"Several generators" help:"Make each hop at another generator of the region, as services on different hosts do."`
	Sick       []string `group:"Several generators" placeholder:"NAME" help:"Hosts, as --near names them, that a fault will strike. Bookings that never ran on one are reported apart, as bystanders."`
	Index      int      `group:"Several generators" help:"This generator's place in that list, from 0."`
	Start      int64    `group:"Several generators" placeholder:"UNIX" help:"When measuring begins, in Unix seconds. A generator that is late sheds what it missed."`

	// sharesFares says that later runs use this one's preload.
	sharesFares bool
}

const (
	maxMeanValueBytes = 256 << 10 // the largest value of the mix is 15 times the mean
	maxRate           = 1e8
)

// Check reports the first setting that makes no sense.
func (c *Config) Check() error {
	switch {
	case !(c.Rate >= 1 && c.Rate <= maxRate):
		return fmt.Errorf("--rate must be from 1 to %.0f", maxRate)
	case c.Duration < 0 || c.Duration%time.Second != 0 || c.Duration > time.Hour:
		return errors.New("--duration must be a whole number of seconds, up to an hour")
	case c.Warmup < 0:
		return errors.New("--warmup must not be negative")
	case c.Keys < 1:
		return errors.New("--keys must be at least 1")
	case c.Preload < -1 || c.Preload > c.Keys:
		return fmt.Errorf("--preload must be from 0 to --keys (%d), or -1 for all", c.Keys)
	case c.FeedRate < 1:
		return fmt.Errorf("--feed-rate is %d, but must be at least 1", c.FeedRate)
	case c.ValueSize < 1 || c.ValueSize > maxMeanValueBytes:
		return fmt.Errorf("--value-size must be from 1 to %d", maxMeanValueBytes)
	case c.Timeout <= 0 || c.MaxSessions < 1:
		return errors.New("--timeout and --max-sessions must be positive")
	case c.Index < 0 || c.Index >= max(1, len(c.Generators)):
		return fmt.Errorf("--index %d is not a place in --generators, which lists %d", c.Index, len(c.Generators))
	case len(c.Generators) > 1 && (c.Seed == 0 || c.Start == 0 && c.Duration > 0):
		return errors.New("several generators need the same --seed and --start")
	case len(c.Sick) > 0 && len(c.Near) == 0:
		return errors.New("--sick needs --near, which says what host a generator is on")
	case c.Roam && len(c.Generators) < 2:
		return errors.New("--roam needs several generators")
	case c.Crowd.Sessions > 0 && c.Crowd.At >= c.Duration:
		return fmt.Errorf("--crowd at %v comes after the run's end at %v", c.Crowd.At, c.Duration)
	case len(c.Generators) > 0 && len(c.Region) > 0:
		return errors.New("--generators already names the regions; leave out --region")
	}
	for _, f := range c.Fault {
		if f.At >= c.Duration {
			return fmt.Errorf("--fault at %v comes after the run's end at %v", f.At, c.Duration)
		}
	}
	return nil
}
