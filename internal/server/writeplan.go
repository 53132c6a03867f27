package server

import (
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// writePlan turns a transaction's commands into one change for each key.
type writePlan struct {
	// changes has every change in order, and index the place of each key's last. It is nil
	// if there are only sets, which never ask.
	changes []gateway.Change
	index   map[string]int
	// counts has the reply of each command that gives a number.
	counts []int64
	// firstDeletes are the deletes that count only if their keys had values before.
	firstDeletes []struct{ command, change int }
	// expiries are the commands that change the TTL of a key which no earlier one wrote.
	expiries []int
	// expiring says, of the keys of those, whether the last left a TTL.
	expiring map[string]bool
}

func planWrites(queue []queued, now stamp.Time) *writePlan {
	p := &writePlan{changes: make([]gateway.Change, 0, len(queue)), counts: make([]int64, len(queue))}
	if slices.ContainsFunc(queue, func(q queued) bool { return q.verb != setVerb }) {
		p.index, p.expiring = make(map[string]int, len(queue)), map[string]bool{}
	}
	for i, q := range queue {
		if q.verb == expireVerb && q.life.Left(now) < 0 {
			q.verb = delVerb
		}
		if q.verb == expireVerb && !p.has(q.changes[0].Key) {
			p.expiries = append(p.expiries, i)
		} else {
			p.add(i, &q, now)
		}
	}
	return p
}

// pretend gives the ith command, an expiry, the reply that it would get if it were made by itself.
func (p *writePlan) pretend(i int, q *queued, stored *gateway.Result) {
	key := string(q.changes[0].Key)
	expires, pretended := p.expiring[key]
	if !pretended {
		expires = stored.Expires != 0
	}
	p.counts[i], p.expiring[key] = retimed(q.life, stored.Found, expires), q.life != keycmd.Lifetime{}
}

func (p *writePlan) has(key []byte) bool {
	_, ok := p.index[string(key)]
	return ok
}

// add takes the ith command. If that is an expiry, the plan must have its key.
func (p *writePlan) add(i int, q *queued, now stamp.Time) {
	for _, change := range q.changes {
		last, written := p.index[string(change.Key)]
		switch {
		case q.verb == expireVerb:
			change = p.changes[last]
			p.counts[i] = retimed(q.life, !change.Delete, change.TTL != 0)
		case q.verb == delVerb && !written:
			p.firstDeletes = append(p.firstDeletes, struct{ command, change int }{i, len(p.changes)})
		case q.verb == delVerb && !p.changes[last].Delete:
			p.counts[i]++
		}
		change.TTL = q.life.Left(now)
		if change.Delete || change.TTL < 0 || q.verb == delVerb {
			change = gateway.Change{Key: change.Key, Delete: true}
		}
		if p.index != nil {
			p.index[string(change.Key)] = len(p.changes)
		}
		p.changes = append(p.changes, change)
	}
}

func (p *writePlan) write(c *plainSession) error {
	if len(p.changes) == 0 {
		return nil
	}
	return c.run(p.countDeleted, plainAtomic(p.changes))
}

// countDeleted takes the atomic write that made the changes.
func (p *writePlan) countDeleted(r *request) {
	for _, del := range p.firstDeletes {
		if r.Results[del.change].Found {
			p.counts[del.command]++
		}
	}
}
