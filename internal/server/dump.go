package server

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// wpDump is MGET with each value's deadline, from the same read. The reply has all
// the deadlines, as PEXPIRETIME gives them, and then all the values.
func (c *plainSession) wpDump(args [][]byte) error { return c.dump(args[1:], false) }

// wpExport is wpDump with a third list between those two. It has 1 for each value that is
// a hint, and that read-through calls must not trust once it has been imported.
func (c *plainSession) wpExport(args [][]byte) error { return c.dump(args[1:], true) }

func (c *plainSession) dump(keys [][]byte, withHints bool) error {
	r := plain(node.Get, keys...)
	r.ReadsThrough = withHints
	err := checkKeys(keys)
	if err == nil {
		err = c.step(r)
	}
	if err != nil {
		return err
	}
	return c.replyWithValues(r, func(dst []byte, results []node.Result) []byte {
		lists := 2
		if withHints {
			lists++
		}
		dst = resp.AppendArray(dst, lists*len(results))
		for i := range results {
			dst = resp.AppendInt(dst, c.lapse(&results[i], stamp.Millisecond, false))
		}
		for i := 0; withHints && i < len(results); i++ {
			var hint int64
			if results[i].Found && results[i].Hint() {
				hint = 1
			}
			dst = resp.AppendInt(dst, hint)
		}
		return dst
	})
}
