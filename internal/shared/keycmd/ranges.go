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

// split splits the key's set at the range in the first two arguments.
func (q *query) split(r *Runner, args [][]byte) (before, within, after collection, err error) {
	var from, to int
	set := r.open(SortedSet)
	switch {
	case !q.byScore:
		var first, last int64
		first, last, err = parseTwoInts(args)
		if from, to = set.ranks(first, last); q.backward {
			from, to = set.n-to, set.n-from
		}
	case q.backward:
		from, to, err = r.ranksOfScores(set, args[1], args[0])
	default:
		from, to, err = r.ranksOfScores(set, args[0], args[1])
	}
	before, within, after = set.split(from, to)
	return before, within, after, err
}

// ranksOfScores is ranks for two scores. One that follows "(" is left out.
func (r *Runner) ranksOfScores(c collection, lowText, highText []byte) (from, to int, err error) {
	lowText, aboveLow := bytes.CutPrefix(lowText, []byte("("))
	highText, belowHigh := bytes.CutPrefix(highText, []byte("("))
	low, okLow := r.parseScore(lowText)
	high, okHigh := r.parseScore(highText)
	if !okLow || !okHigh {
		return 0, 0, errors.New("ERR min or max is not a float")
	}
	for _, value := range c.all {
		score := scoreOf(value)
		if score > high || belowHigh && score == high {
			break
		}
		if to++; score < low || aboveLow && score == low {
			from++
		}
	}
	return from, to, nil
}

// limit applies LIMIT.
func (q *query) limit(c collection) collection {
	switch {
	case !q.limited || !q.byScore:
		return c
	case q.offset < 0:
		return collection{}
	}
	_, c = c.take(int(min(q.offset, int64(c.n))), end(q.backward))
	if q.count >= 0 {
		c, _ = c.take(int(min(q.count, int64(c.n))), end(q.backward))
	}
	return c
}

func listScored(start query) handler {
	return func(r *Runner, args [][]byte) error {
		q := start
		if err := q.parse(args[2:]); err != nil {
			return err
		}
		_, within, _, err := q.split(r, args)
		switch {
		case err != nil:
			return err
		case q.withScores:
			return r.replyScored(q.limit(within), q.backward)
		}
		return r.replyNames(kindArray, q.limit(within), q.backward)
	}
}

func (r *Runner) countScored(args [][]byte) error {
	set := r.open(SortedSet)
	from, to, err := r.ranksOfScores(set, args[0], args[1])
	if err != nil {
		return err
	}
	return r.replyInt(to - from)
}

func removeScored(q query) handler {
	return func(r *Runner, args [][]byte) error {
		before, within, after, err := q.split(r, args)
		if err != nil {
			return err
		}
		if within.n > 0 {
			r.join(before, after)
		}
		return r.replyInt(within.n)
	}
}
