package keycmd

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

const scoreBytes = 8

func scoreOf(value []byte) float64 {
	if len(value) != scoreBytes {
		return 0
	}
	return math.Float64frombits(binary.BigEndian.Uint64(value))
}

// orderOf returns a number that sorts as a score does.
func orderOf(score float64) uint64 {
	if score < 0 {
		return ^math.Float64bits(score)
	}
	return math.Float64bits(score) | 1<<63
}

func (e *entry) putScore(score float64) {
	if score == 0 {
		score = 0 // not -0
	}
	e.put(binary.BigEndian.AppendUint64(nil, math.Float64bits(score)))
}

func (e *entry) compare(member, value []byte) int {
	if order := cmp.Compare(scoreOf(e.value), scoreOf(value)); order != 0 {
		return order
	}
	return bytes.Compare(e.name, member)
}

// insertInOrder puts entries in their places among the parts of a sorted set.
func insertInOrder(parts []collection, entries []*entry) (all []collection) {
	slices.SortFunc(entries, func(a, b *entry) int { return a.compare(b.name, b.value) })
	for _, part := range parts {
		part.of = SortedSet
		for at := 0; at < len(part.body) && len(entries) > 0; {
			if member, value, next := part.entryAt(at); entries[0].compare(member, value) > 0 {
				at = next
				continue
			}
			all = append(all, collection{of: SortedSet, body: part.body[:at]}, collect(SortedSet, entries[0]))
			part.body, at, entries = part.body[at:], 0, entries[1:]
		}
		all = append(all, part)
	}
	return append(all, collect(SortedSet, entries...))
}

// addOptions are those of ZADD.
type addOptions struct{ nx, xx, gt, lt, countChanged, incr bool }

func (r *Runner) addScored(args [][]byte) error {
	var o addOptions
options:
	for ; len(args) > 0; args = args[1:] {
		switch word := args[0]; {
		case is(word, "NX"):
			o.nx = true
		case is(word, "XX"):
			o.xx = true
		case is(word, "GT"):
			o.gt = true
		case is(word, "LT"):
			o.lt = true
		case is(word, "CH"):
			o.countChanged = true
		case is(word, "INCR"):
			o.incr = true
		default:
			break options
		}
	}
	switch {
	case len(args) == 0 || len(args)%2 != 0:
		return ErrSyntax
	case o.nx && o.xx:
		return errors.New("ERR XX and NX options at the same time are not compatible")
	case o.gt && o.lt || o.nx && (o.gt || o.lt):
		return errors.New("ERR GT, LT, and/or NX options at the same time are not compatible")
	case o.incr && len(args) > 2:
		return errors.New("ERR INCR option supports a single increment-element pair")
	}
	return r.putScores(o, args)
}

func (r *Runner) incrScore(args [][]byte) error { return r.putScores(addOptions{incr: true}, args) }

// putScores takes pairs of a score and a member.
func (r *Runner) putScores(o addOptions, args [][]byte) error {
	set, counted, skipped := r.open(SortedSet, len(args)/2), 0, false
	members := set.lookUp(args[1:], 2)
	limit := max(r.work, 0) + maxWork
	for i, member := range members {
		score, ok := r.parseScore(args[2*i])
		old := scoreOf(member.value)
		if o.incr {
			score += old
		}
		switch {
		case r.work > limit:
			return errors.New("ERR too many of the scores are very long or next to zero; add fewer at once")
		case !ok:
			return errNotFloat
		case o.xx && !member.present, member.present && (o.nx || o.gt && score <= old || o.lt && score >= old):
			skipped = true
			continue
		case math.IsNaN(score):
			return errors.New("ERR resulting score is not a number (NaN)")
		case !member.present || o.countChanged && score != old:
			counted++
		}
		member.putScore(score)
	}
	set.save(members...)
	if !o.incr {
		return r.replyInt(counted)
	}
	r.out = r.out.scoreOrNull(members[0].value, !skipped)
	return nil
}

func (r Reply) scoreOrNull(value []byte, found bool) Reply {
	if !found {
		return r.Null()
	}
	var text [32]byte
	return appendItem(append(r, kindDouble), AppendDouble(text[:0], scoreOf(value)))
}

func (r *Runner) score(args [][]byte) error {
	set := r.open(SortedSet, len(args))
	for _, member := range set.lookUp(args, 1) {
		r.out = r.out.scoreOrNull(member.value, member.present)
	}
	return nil
}

func (r *Runner) scores(args [][]byte) error {
	r.out = r.out.Array(len(args))
	return r.score(args)
}

func rank(from end) handler {
	return func(r *Runner, args [][]byte) error {
		set := r.open(SortedSet, 1)
		i, found := set.rankOf(args[0])
		if !found {
			return r.replyText(nil, false)
		}
		if from == right {
			i = set.size() - 1 - i
		}
		return r.replyInt(i)
	}
}

func popScored(from end) handler {
	return func(r *Runner, args [][]byte) error {
		count, err := parseCount(args)
		if err != nil {
			return err
		}
		taken := take(r.open(SortedSet, count), count, from)
		if len(args) > 0 || taken.n == 0 {
			return r.replyScored(taken, from == right)
		}
		member, value, _ := taken.entryAt(0)
		r.out = r.out.Array(2).Bulk(member).scoreOrNull(value, true)
		return nil
	}
}

func (r *Runner) replyScored(c collection, backward bool) error {
	if r.trying {
		return nil
	}
	r.work += c.n * workPerArg // for printing the scores
	r.out = slices.Grow(r.out.header(kindPairs, c.n), 4*c.n+len(c.body))
	for member, value := range c.inOrder(backward) {
		r.out = append(r.out, kindPair).Bulk(member).scoreOrNull(value, true)
	}
	return nil
}
