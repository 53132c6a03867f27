//go:build node

package conformance

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/client"
)

// typedCall is the Go driver's step "decide".
func typedCall(ctx context.Context, c *client.Client, s step) (string, error) {
	key, ttl, padded := s.Key, time.Duration(s.TTLMs)*time.Millisecond, append(slices.Clone(s.Args), "", "")
	a, b := padded[0], padded[1]
	number := func(digits string) int64 { n, _ := strconv.ParseInt(digits, 10, 64); return n }
	ifFound := func(value []byte, found bool, err error) (any, error) { return map[bool]any{true: value}[found], err }
	conditions := map[string][]client.ExpireIf{"noTtl": {client.IfNoTTL}, "hasTtl": {client.IfHasTTL}, "later": {client.IfLater}, "earlier": {client.IfEarlier}}
	fields := map[string][]byte{}
	for i := 1; i < len(s.Args); i += 2 {
		fields[s.Args[i-1]] = []byte(s.Args[i])
	}
	result, err := map[string]func() (any, error){
		"do":            func() (any, error) { return c.Do(ctx, key, a, s.Args[1:]...) },
		"read":          func() (any, error) { return c.Read(ctx, key, a, s.Args[1:]...) },
		"eval":          func() (any, error) { return c.Eval(ctx, key, a, s.Args[1:]...) },
		"setIfAbsent":   func() (any, error) { return c.SetIfAbsent(ctx, key, []byte(a), ttl) },
		"holdAll":       func() (any, error) { return c.HoldAll(ctx, append([]string{key}, s.Args[1:]...), []byte(a), ttl) },
		"setIfPresent":  func() (any, error) { return c.SetIfPresent(ctx, key, []byte(a), ttl) },
		"getOrSet":      func() (any, error) { return c.GetOrSet(ctx, key, []byte(a), ttl) },
		"compareAndSet": func() (any, error) { return c.CompareAndSet(ctx, key, []byte(a), []byte(b), ttl) },
		"compareAndDel": func() (any, error) { return c.CompareAndDel(ctx, key, []byte(a)) },
		"getSet":        func() (any, error) { return ifFound(c.GetSet(ctx, key, []byte(a), ttl)) },
		"getDel":        func() (any, error) { return ifFound(c.GetDel(ctx, key)) },
		"incr":          func() (any, error) { return c.Incr(ctx, key, number(a), ttl) },
		"expire":        func() (any, error) { return c.Expire(ctx, key, ttl, conditions[a]...) },
		"persist":       func() (any, error) { return c.Persist(ctx, key) },
		"hset":          func() (any, error) { return c.HSet(ctx, key, fields) },
		"hsetIfAbsent":  func() (any, error) { return c.HSetIfAbsent(ctx, key, a, []byte(b)) },
		"hincr":         func() (any, error) { return c.HIncr(ctx, key, a, number(b)) },
		"hdel":          func() (any, error) { return c.HDel(ctx, key, s.Args...) },
		"hget":          func() (any, error) { return ifFound(c.HGet(ctx, key, a)) },
		"hgetAll":       func() (any, error) { return c.HGetAll(ctx, key) },
		"sadd":          func() (any, error) { return c.SAdd(ctx, key, s.Args...) },
		"srem":          func() (any, error) { return c.SRem(ctx, key, s.Args...) },
		"sismember":     func() (any, error) { return c.SIsMember(ctx, key, a) },
		"smembers":      func() (any, error) { return c.SMembers(ctx, key) },
	}[s.Value]()
	return showResult(result), err
}

func showResult(result any) string {
	switch v := result.(type) {
	case nil:
		return "nil"
	case []byte:
		return string(v)
	case []string:
		return strings.Join(slices.Sorted(slices.Values(v)), ",")
	case map[string][]byte:
		var fields []string
		for field, value := range v {
			fields = append(fields, field+":"+string(value))
		}
		return showResult(fields)
	}
	return fmt.Sprint(result)
}
