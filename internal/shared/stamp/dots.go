package stamp

import (
	"iter"
	"math/bits"
)

// Log names one of the cluster's logs of a shard: a region's three, in turn.
type Log uint8

// LogsPerRegion is the number of a shard's replicas in a region, and MaxLogs that
// in the cluster.
const (
	LogsPerRegion = 3
	MaxLogs       = MaxRegions * LogsPerRegion
)

// LogOf returns the log of one replica of a region.
func LogOf(r Region, replica int) Log { return Log(int(r)*LogsPerRegion + replica) }

// Dots is a version vector over logs. A write's dot is its log and its stamp there.
// Stamps rise within a log, so one time stands for all the log's writes up to it.
// The zero Dots is empty, and equal Dots compare equal.
type Dots struct {
	used uint32 // a bit for each time that is not zero
	at   [MaxLogs]Time
}

// At returns the time of one log, or zero.
func (d *Dots) At(log Log) Time { return d.at[log] }

// Empty reports whether no log has a time.
func (d *Dots) Empty() bool { return d.used == 0 }

// All yields the logs that have a time, in order.
func (d *Dots) All() iter.Seq2[Log, Time] {
	return func(yield func(Log, Time) bool) {
		for rest := d.used; rest != 0; rest &= rest - 1 {
			if log := Log(bits.TrailingZeros32(rest)); !yield(log, d.at[log]) {
				return
			}
		}
	}
}

// Raise lifts one log's time to at least t.
func (d *Dots) Raise(log Log, t Time) {
	if t > d.at[log] {
		d.at[log], d.used = t, d.used|1<<log
	}
}

// Merge raises each time of d to that of o.
func (d *Dots) Merge(o *Dots) {
	for log, t := range o.All() {
		d.Raise(log, t)
	}
}

// DropBefore removes the times that are earlier than t.
func (d *Dots) DropBefore(t Time) {
	for log, at := range d.All() {
		if at < t {
			d.at[log], d.used = 0, d.used&^(1<<log)
		}
	}
}

// Max returns the latest time, or zero.
func (d *Dots) Max() (latest Time) {
	for _, t := range d.All() {
		latest = max(latest, t)
	}
	return latest
}
