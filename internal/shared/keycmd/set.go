package keycmd

import (
	"errors"
	"math/rand/v2"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

func (r *Runner) addMembers(args [][]byte) error {
	set, added := r.open(Set, len(args)), 0
	members := set.lookUp(args, 1)
	for _, member := range members {
		if member.put(nil) {
			added++
		}
	}
	set.save(members...)
	return r.replyInt(added)
}

func (r *Runner) members([][]byte) error { return r.replyNames(kindSet, r.open(Set, 0).whole(), false) }

func (r *Runner) areMembers(args [][]byte) error {
	set := r.open(Set, len(args))
	r.out = r.out.Array(len(args))
	for _, member := range set.lookUp(args, 1) {
		r.out = r.out.bool(member.present)
	}
	return nil
}

// parseCount reads how many entries to pop, which is one if it is left out.
func parseCount(args [][]byte) (int, error) {
	if len(args) == 0 {
		return 1, nil
	}
	if len(args) > 1 {
		return 0, ErrSyntax
	}
	n, ok := resp.ParseInt(args[0])
	if !ok || n < 0 {
		return 0, errors.New("ERR value is out of range, must be positive")
	}
	return int(min(n, maxEntries)), nil
}

// popMembers is SPOP. The time seeds its choice, so that a command has one outcome.
func (r *Runner) popMembers(args [][]byte) error {
	count, err := parseCount(args)
	if err != nil {
		return err
	}
	set := r.open(Set, count)
	taken := set.popRandom(count, rand.New(rand.NewPCG(uint64(r.call.Now), uint64(set.size()))))
	if len(args) == 0 {
		return r.replyFirst(taken)
	}
	return r.replyNames(kindSet, taken, false)
}

func (r *Runner) replyFirst(c collection) error {
	name, _, _ := c.entryAt(0)
	return r.replyText(name, c.n > 0)
}
