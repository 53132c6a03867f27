package keycmd

import (
	"bytes"
	"errors"
)

// query chooses some neighbouring entries of a sorted set.
type query struct {
	byScore, backward, withScores, limited bool
	offset, count                          int64
	// open says that options may set the first two, as in ZRANGE.
	open bool
}

func (q *query) parse(options [][]byte) (err error) {
	for ; len(options) > 0 && err == nil; options = options[1:] {
		switch word := options[0]; {
		case is(word, "WITHSCORES"):
			q.withScores = true
		case is(word, "LIMIT") && len(options) > 2:
			q.offset, q.count, err = parseTwoInts(options[1:])
			q.limited, options = true, options[2:]
		case is(word, "REV") && q.open && !q.backward:
			q.backward = true
		case is(word, "BYSCORE") && q.open && !q.byScore:
			q.byScore = true
		case is(word, "BYLEX") && q.open:
			return errors.New("ERR ZRANGE BYLEX is not supported")
		default:
			return ErrSyntax
		}
	}
	if err == nil && q.limited && q.count != -1 && !q.byScore {
		return errors.New("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	}
	return err
}

// ranks returns those of the range in the first two arguments.
func (q *query) ranks(r *Runner, set contents, args [][]byte) (from, to int, err error) {
	switch {
	case !q.byScore:
		first, last, err := parseTwoInts(args)
		if from, to = ranks(set.size(), first, last); q.backward {
			from, to = set.size()-to, set.size()-from
		}
		return from, to, err
	case q.backward:
		return r.ranksOfScores(set, args[1], args[0])
	}
	return r.ranksOfScores(set, args[0], args[1])
}

// ranksOfScores is ranks for two scores. One that follows "(" is left out.
func (r *Runner) ranksOfScores(c contents, lowText, highText []byte) (from, to int, err error) {
	lowText, aboveLow := bytes.CutPrefix(lowText, []byte("("))
	highText, belowHigh := bytes.CutPrefix(highText, []byte("("))
	low, okLow := r.parseScore(lowText)
	high, okHigh := r.parseScore(highText)
	if !okLow || !okHigh {
		return 0, 0, errors.New("ERR min or max is not a float")
	}
	first, end := orderOf(low), orderOf(high)
	if aboveLow {
		first++
	}
	if !belowHigh {
		end++
	}
	to = c.below(end)
	return min(c.below(first), to), to, nil
}

// limit applies LIMIT to some ranks.
func (q *query) limit(from, to int) (int, int) {
	switch {
	case !q.limited || !q.byScore:
		return from, to
	case q.offset < 0:
		return 0, 0
	}
	skipped := int(min(q.offset, int64(to-from)))
	count := to - from - skipped
	if q.count >= 0 {
		count = int(min(q.count, int64(count)))
	}
	if q.backward {
		return to - skipped - count, to - skipped
	}
	return from + skipped, from + skipped + count
}

func listScored(start query) handler {
	return func(r *Runner, args [][]byte) error {
		q := start
		if err := q.parse(args[2:]); err != nil {
			return err
		}
		set := r.open(SortedSet, 0)
		from, to, err := q.ranks(r, set, args)
		switch {
		case err != nil:
			return err
		case q.withScores:
			return r.replyScored(set.slice(q.limit(from, to)), q.backward)
		}
		return r.replyNames(kindArray, set.slice(q.limit(from, to)), q.backward)
	}
}

func (r *Runner) countScored(args [][]byte) error {
	from, to, err := r.ranksOfScores(r.open(SortedSet, 0), args[0], args[1])
	if err != nil {
		return err
	}
	return r.replyInt(to - from)
}

func removeScored(q query) handler {
	return func(r *Runner, args [][]byte) error {
		set := r.open(SortedSet, 0)
		from, to, err := q.ranks(r, set, args)
		if err != nil {
			return err
		}
		cutOut(set, from, to)
		return r.replyInt(to - from)
	}
}
