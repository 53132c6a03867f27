package server

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/node"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// wpDump is MGET with each value's deadline, from the same read. The reply has all
// the deadlines, as PEXPIRETIME gives them, and then all the values. It leaves out
// disputed values: an import would make fills of them, which read-through calls trust.
func (c *plainSession) wpDump(args [][]byte) error {
	r := plain(node.Get, args[1:]...)
	r.ReadsThrough = true
	err := checkKeys(args[1:])
	if err == nil {
		err = c.step(r)
	}
	if err != nil {
		return err
	}
	return c.replyWithValues(r, func(dst []byte, results []node.Result) []byte {
		dst = resp.AppendArray(dst, 2*len(results))
		for i := range results {
			dst = resp.AppendInt(dst, c.lapse(&results[i], stamp.Millisecond, false))
		}
		return dst
	})
}
