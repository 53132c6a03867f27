package client

import (
	"context"
	"maps"
	"slices"
	"strconv"
)

// Hashes and sets. Each is one key with one TTL, and a call reads up to 1 MiB of it. A change is a decision, as Do
// describes, so parallel changes lose nothing. A read is answered in this region, as Get is.

// HSet stores fields in the hash at key, and returns how many of them are new.
func (c *Client) HSet(ctx context.Context, key string, fields map[string][]byte) (int, error) {
	args := make([]string, 0, 2*len(fields))
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		args = append(args, field, string(fields[field]))
	}
	return c.changeEach(ctx, key, "HSET", args)
}

// HSetIfAbsent stores a field unless the hash has it, and reports whether it did.
func (c *Client) HSetIfAbsent(ctx context.Context, key, field string, value []byte) (bool, error) {
	return isOne(c.do(ctx, key, "HSETNX", field, string(value)))
}

// HIncr adds to the counter in a field, which starts at zero, and returns the sum.
func (c *Client) HIncr(ctx context.Context, key, field string, by int64) (int64, error) {
	return intOf(c.do(ctx, key, "HINCRBY", field, strconv.FormatInt(by, 10)))
}

// HDel removes fields, and returns how many of them the hash had. Removing the last deletes the key.
func (c *Client) HDel(ctx context.Context, key string, fields ...string) (int, error) {
	return c.changeEach(ctx, key, "HDEL", fields)
}

// HGet returns the value of a field, and whether the hash has it.
func (c *Client) HGet(ctx context.Context, key, field string) (value []byte, found bool, err error) {
	return textOf(c.read(ctx, key, "HGET", field))
}

// HGetAll returns the fields of the hash at key. A missing key has none.
func (c *Client) HGetAll(ctx context.Context, key string) (map[string][]byte, error) {
	reply, err := c.read(ctx, key, "HGETALL")
	if err != nil {
		return nil, err
	}
	fields := make(map[string][]byte, len(reply.Elems)/2)
	for i := 1; i < len(reply.Elems); i += 2 {
		fields[string(reply.Elems[i-1].Text)] = reply.Elems[i].Text
	}
	return fields, nil
}

// SAdd adds members to the set at key, and returns how many of them are new.
func (c *Client) SAdd(ctx context.Context, key string, members ...string) (int, error) {
	return c.changeEach(ctx, key, "SADD", members)
}

// SRem removes members, and returns how many of them the set had. Removing the last deletes the key.
func (c *Client) SRem(ctx context.Context, key string, members ...string) (int, error) {
	return c.changeEach(ctx, key, "SREM", members)
}

// SIsMember reports whether the set at key has a member.
func (c *Client) SIsMember(ctx context.Context, key, member string) (bool, error) {
	return isOne(c.read(ctx, key, "SISMEMBER", member))
}

// SMembers returns the members of the set at key, in no set order. A missing key has none.
func (c *Client) SMembers(ctx context.Context, key string) (members []string, err error) {
	reply, err := c.read(ctx, key, "SMEMBERS")
	for i := range reply.Elems {
		members = append(members, string(reply.Elems[i].Text))
	}
	return members, err
}

func (c *Client) changeEach(ctx context.Context, key, command string, args []string) (int, error) {
	if len(args) == 0 {
		return 0, nil
	}
	return countOf(c.do(ctx, key, command, args...))
}
