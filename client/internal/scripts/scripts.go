// Package scripts has what the client and its fake must agree on: the Lua that it sends, and the Go form of replies.
package scripts

import "github.com/waypoint-cache/waypoint/internal/shared/resp"

// IncrWithTTL returns the sum as text, since Lua's numbers have only 53 bits.
const IncrWithTTL = `redis.call('INCRBY',KEYS[1],ARGV[1]) redis.call('PEXPIRE',KEYS[1],ARGV[2],'NX') return redis.call('GET',KEYS[1])`

// Plain returns a reply as Client.Do does.
func Plain(v resp.Value) any {
	switch v.Kind {
	case resp.Int:
		return v.Int
	case resp.Simple, resp.Bulk:
		return string(v.Text)
	case resp.Error: // a script may put one in an array
		return v.Err()
	case resp.Array:
		elems := make([]any, len(v.Elems))
		for i := range elems {
			elems[i] = Plain(v.Elems[i])
		}
		return elems
	default:
		return nil
	}
}
