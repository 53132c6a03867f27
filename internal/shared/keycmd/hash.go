package keycmd

import (
	"errors"
	"slices"
	"strconv"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// setFields makes HSET and HMSET.
func setFields(name string) handler {
	return func(r *Runner, args [][]byte) error {
		if len(args)%2 != 0 {
			return wrongArity(name)
		}
		hash, added := r.open(Hash, len(args)/2), 0
		fields := hash.lookUp(args, 2)
		for i, field := range fields {
			if field.put(args[2*i+1]) {
				added++
			}
		}
		hash.save(fields...)
		r.changed = true // as in Redis, a WATCH sees it even if the values are the same
		if name == "hmset" {
			return r.replyOK()
		}
		return r.replyInt(added)
	}
}

func (r *Runner) setNewField(args [][]byte) error {
	hash := r.open(Hash, 1)
	field := find(hash, args[0])
	added := !field.present && field.put(args[1])
	hash.save(field)
	return r.replyBool(added)
}

func (r *Runner) getField(args [][]byte) error {
	hash := r.open(Hash, 1)
	field := find(hash, args[0])
	return r.replyText(field.value, field.present)
}

func (r *Runner) getFields(args [][]byte) error {
	hash, size := r.open(Hash, len(args)), 0
	r.out = r.out.Array(len(args))
	for _, field := range hash.lookUp(args, 1) {
		if size += len(field.value); size > MaxReplyBytes { // a field may be named again and again
			r.broken = errLargeReply
			break
		}
		r.out = r.out.bulkOrNull(field.value, field.present)
	}
	return nil
}

func (r *Runner) fieldLength(args [][]byte) error {
	hash := r.open(Hash, 1)
	return r.replyInt(len(find(hash, args[0]).value))
}

func (r *Runner) getAllFields([][]byte) error {
	hash := r.open(Hash, 0).whole()
	r.out = slices.Grow(r.out.header(kindMap, hash.n), 2*hash.n+len(hash.body))
	for field, value := range hash.all {
		r.out = r.out.Bulk(field).Bulk(value)
	}
	return nil
}

func (r *Runner) fieldNames([][]byte) error {
	return r.replyNames(kindArray, r.open(Hash, 0).whole(), false)
}

func (r *Runner) fieldValues([][]byte) error {
	hash := r.open(Hash, 0).whole()
	r.out = r.out.Array(hash.n)
	for _, value := range hash.all {
		r.out = r.out.Bulk(value)
	}
	return nil
}

func (r *Runner) incrField(args [][]byte) error {
	step, ok := resp.ParseInt(args[1])
	if !ok {
		return ErrNotInteger
	}
	hash := r.open(Hash, 1)
	field := find(hash, args[0])
	n, ok := resp.ParseInt(orZero(field.value, field.present))
	if !ok {
		return errors.New("ERR hash value is not an integer")
	}
	n, err := addInts(n, step)
	if err != nil {
		return err
	}
	field.put(strconv.AppendInt(nil, n, 10))
	hash.save(field)
	r.out = r.out.Int(n)
	return nil
}

func (r *Runner) incrFieldByFloat(args [][]byte) error {
	hash := r.open(Hash, 1)
	field := find(hash, args[0])
	n, step := r.parseDecimal(orZero(field.value, field.present)), r.parseDecimal(args[1])
	switch {
	case step == nil:
	case step.IsInf():
		return errors.New("ERR value is NaN or Infinity")
	case n == nil:
		return errors.New("ERR hash value is not a float")
	}
	sum, err := r.addDecimals(n, step)
	if err != nil {
		return err
	}
	field.put(sum)
	hash.save(field)
	return r.replyText(sum, true)
}
