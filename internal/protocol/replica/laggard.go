package replica

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// laggard times the two ways in which a committed write becomes secure: by the third replica, and by the disk.
// It decides only when a sync is asked for, and so no promise rests on it.
type laggard struct {
	// third is how long after a commit the third replica has lately answered, and disk how long a sync has taken.
	third, disk stamp.Time
	// first is how long a commit has taken.
	first stamp.Time
	// seq, unless zero, is the write that is being timed, which committed at since.
	seq       uint64
	since     stamp.Time
	syncSince stamp.Time
}

// A mean follows about lagSamples writes or syncs. None counts for more than maxLagSample, so that one stall is soon forgotten.
const lagSamples, maxLagSample = 4, 100 * ms

func followLag(mean *stamp.Time, sample stamp.Time) {
	*mean += (min(sample, maxLagSample) - *mean) / lagSamples
}

func (l *laggard) committed(seq uint64, now stamp.Time) {
	if l.seq == 0 {
		l.seq, l.since = seq, now
	}
}

func (l *laggard) heldByAll(seq uint64, now stamp.Time) {
	if l.seq != 0 && seq >= l.seq {
		followLag(&l.third, now-l.since)
		l.seq = 0
	}
}

func (l *laggard) syncBegan(now stamp.Time) { l.syncSince = now }

func (l *laggard) syncEnded(now stamp.Time) {
	if l.syncSince != 0 {
		followLag(&l.disk, now-l.syncSince)
	}
}

// diskIsQuicker reports whether a sync saves so much time that it is worth its work. Where work
// queues, any replica may miss a round, and a sync for each of those would only make the machine busier.
func (s *acks) diskIsQuicker() bool {
	return s.laggard.third-s.laggard.disk > s.patience()+s.env.Queueing/2
}
