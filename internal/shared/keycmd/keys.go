package keycmd

import (
	"errors"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Commands on a key of any type.

func (r *Runner) keyType([][]byte) error {
	name := "none"
	if r.state.Found {
		name = r.state.Type.String()
	}
	r.out = r.out.Status(name)
	return nil
}

func lapse(unit stamp.Time, left bool) handler {
	return func(r *Runner, _ [][]byte) error {
		r.out = r.out.Int(r.state.Lapse(r.call.Now, unit, left))
		return nil
	}
}

func (r *Runner) persist([][]byte) error {
	ends := r.state.Deadline != 0
	if ends {
		r.retime(Lifetime{})
	}
	return r.replyBool(ends)
}

func expire(name string) handler {
	return func(r *Runner, args [][]byte) error {
		var nx, xx, gt, lt bool
		for _, option := range args[1:] {
			switch {
			case is(option, "NX"):
				nx = true
			case is(option, "XX"):
				xx = true
			case is(option, "GT"):
				gt = true
			case is(option, "LT"):
				lt = true
			default:
				return fmt.Errorf("ERR Unsupported option %.128s", option)
			}
		}
		life, err := ParseExpire(name, args[0])
		switch {
		case nx && (xx || gt || lt):
			return errors.New("ERR NX and XX, GT or LT options at the same time are not compatible")
		case gt && lt:
			return errors.New("ERR GT and LT options at the same time are not compatible")
		case err != nil:
			return err
		}
		old, next := r.state.Deadline, r.deadlineOf(life)
		ends := old != 0
		if !r.state.Found || nx && ends || xx && !ends || gt && (!ends || next <= old) || lt && ends && next >= old {
			return r.replyBool(false)
		}
		r.retime(life)
		return r.replyBool(true)
	}
}
