package client

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/waypoint-cache/waypoint/client/internal/scripts"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// The typed decisions on strings and lifetimes. Do says what they have in common.

// SetIfAbsent stores value unless key has one, and reports whether it did. Of callers in any
// regions, only one succeeds. A ttl of zero is none.
func (c *Client) SetIfAbsent(ctx context.Context, key string, value []byte, ttl time.Duration) (bool, error) {
	return isOK(c.setWith(ctx, key, value, ttl, "NX"))
}

// HoldAll is SetIfAbsent for up to 16 keys of one hash tag, such as "{BA117}:12A" and "{BA117}:12B". It stores
// value in all of them or in none, and no reader sees some without the others. Release each with CompareAndDel.
func (c *Client) HoldAll(ctx context.Context, keys []string, value []byte, ttl time.Duration) (bool, error) {
	if len(keys) == 0 {
		return false, fmt.Errorf("%w: there are no keys to hold", ErrInvalid)
	}
	if err := checkTTL(ttl); err != nil {
		return false, err
	}
	life := "0"
	if ttl > 0 {
		life = millis(ttl)
	}
	return isOne(c.do(ctx, keys[0], "HOLDALL", append([]string{string(value), life}, keys[1:]...)...))
}

// SetIfPresent stores value if key has one, and reports whether it did.
func (c *Client) SetIfPresent(ctx context.Context, key string, value []byte, ttl time.Duration) (bool, error) {
	return isOK(c.setWith(ctx, key, value, ttl, "XX"))
}

// GetOrSet is SetIfAbsent, but returns the value that key then has. If value names the caller,
// that says who holds the key, even when an earlier call's outcome is unknown.
func (c *Client) GetOrSet(ctx context.Context, key string, value []byte, ttl time.Duration) ([]byte, error) {
	old, found, err := textOf(c.setWith(ctx, key, value, ttl, "NX", "GET"))
	if found || err != nil {
		return old, err
	}
	return value, nil
}

// CompareAndSet stores value if key has old, and reports whether it did.
func (c *Client) CompareAndSet(ctx context.Context, key string, old, value []byte, ttl time.Duration) (bool, error) {
	return isOK(c.setWith(ctx, key, value, ttl, "IFEQ", string(old)))
}

// CompareAndDel deletes key if it has old, and reports whether it did. Release a hold with this:
// a Del could end the next holder's.
func (c *Client) CompareAndDel(ctx context.Context, key string, old []byte) (bool, error) {
	return isOne(c.do(ctx, key, "DELIFEQ", string(old)))
}

// GetSet stores value, and returns the one that it replaced.
func (c *Client) GetSet(ctx context.Context, key string, value []byte, ttl time.Duration) (old []byte, found bool, err error) {
	return textOf(c.setWith(ctx, key, value, ttl, "GET"))
}

// GetDel deletes key, and returns its value. Only one caller gets it.
func (c *Client) GetDel(ctx context.Context, key string) (value []byte, found bool, err error) {
	return textOf(c.do(ctx, key, "GETDEL"))
}

// Incr adds to the counter at key, which starts at zero, and returns the sum. By may be negative.
// A counter with no TTL gets ttl in the same step, unless that is zero.
func (c *Client) Incr(ctx context.Context, key string, by int64, ttl time.Duration) (int64, error) {
	if ttl == 0 {
		return intOf(c.do(ctx, key, "INCRBY", strconv.FormatInt(by, 10)))
	}
	if err := checkTTL(ttl); err != nil {
		return 0, err
	}
	sum, err := c.do(ctx, key, "EVAL", scripts.IncrWithTTL, strconv.FormatInt(by, 10), millis(ttl))
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(sum.Text), 10, 64)
}

// ExpireIf is a condition of Expire. A key with no TTL counts as one that ends latest.
type ExpireIf string

// The conditions of Expire.
const (
	IfNoTTL   ExpireIf = "NX"
	IfHasTTL  ExpireIf = "XX"
	IfLater   ExpireIf = "GT"
	IfEarlier ExpireIf = "LT"
)

// Expire has key end after ttl, if it has a value and meets the conditions. It reports whether it did.
func (c *Client) Expire(ctx context.Context, key string, ttl time.Duration, conditions ...ExpireIf) (bool, error) {
	if ttl <= 0 {
		return false, fmt.Errorf("%w: the TTL is %v; use Persist for none", ErrInvalid, ttl)
	}
	args := []string{millis(ttl)}
	for _, condition := range conditions {
		args = append(args, string(condition))
	}
	return isOne(c.do(ctx, key, "PEXPIRE", args...))
}

// Persist removes the TTL of key, and reports whether it had one.
func (c *Client) Persist(ctx context.Context, key string) (bool, error) {
	return isOne(c.do(ctx, key, "PERSIST"))
}

func (c *Client) setWith(ctx context.Context, key string, value []byte, ttl time.Duration, options ...string) (resp.Value, error) {
	if err := checkTTL(ttl); err != nil {
		return resp.Value{}, err
	}
	args := append(append(make([]string, 0, 5), string(value)), options...)
	if ttl > 0 {
		args = append(args, "PX", millis(ttl))
	}
	return c.do(ctx, key, "SET", args...)
}

func millis(ttl time.Duration) string { return strconv.FormatInt(ceilMillis(ttl), 10) }

func isOK(v resp.Value, err error) (bool, error)   { return v.Kind == resp.Simple, err }
func isOne(v resp.Value, err error) (bool, error)  { return v.Int == 1, err }
func intOf(v resp.Value, err error) (int64, error) { return v.Int, err }
func countOf(v resp.Value, err error) (int, error) { return int(v.Int), err }

func textOf(v resp.Value, err error) (text []byte, found bool, _ error) {
	return v.Text, v.Kind == resp.Bulk, err
}
