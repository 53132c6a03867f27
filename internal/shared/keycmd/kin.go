package keycmd

import (
	"bytes"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Alike reports whether two encoded commands do the same kind of work, so that neither is likely to tell others
// that its fellow is done. Those that count, add to a hash or a set, or give a TTL are all of one kind. Any other,
// which may take or release a lock or feed a queue, is alike only to itself: the same command, script or transaction.
func Alike(a, b []byte) bool {
	switch a, b = inner(a), inner(b); {
	case accumulates(a):
		return accumulates(b)
	case len(a) == 0 || len(b) == 0 || a[0] != b[0]:
		return false
	case RunsScript(a):
		source, _ := itemAt(a, 1)
		other, _ := itemAt(b, 1)
		return bytes.Equal(source, other)
	case a[0] == codeTransaction:
		return allAlike(a, b)
	}
	return !accumulates(b)
}

func allAlike(a, b []byte) bool {
	i, j := 1, 1
	for i < len(a) && j < len(b) {
		var x, y []byte
		x, i = itemAt(a, i)
		if y, j = itemAt(b, j); !Alike(x, y) {
			return false
		}
	}
	return i == len(a) && j == len(b)
}

func accumulates(command []byte) bool {
	return each(command, func(spec *Spec, args [][]byte) bool {
		switch spec.Name {
		case "incr", "hsetnx":
			return true
		case "incrby":
			return positive(args[0])
		case "incrbyfloat", "hincrby", "hincrbyfloat", "zincrby":
			amount := args[0]
			if spec.on == Hash {
				amount = args[1]
			}
			return !bytes.HasPrefix(amount, []byte("-")) // that gives a permit back
		}
		return !spec.Writes || spec.adds() || spec.extends(args)
	})
}

// Extends reports whether an encoded command only gives its key some time to live.
func Extends(command []byte) bool { return each(command, (*Spec).extends) }

func (s *Spec) extends(args [][]byte) bool {
	return (s.Name == "expire" || s.Name == "pexpire") && positive(args[0])
}

func positive(arg []byte) bool {
	n, ok := resp.ParseInt(arg)
	return ok && n > 0
}
