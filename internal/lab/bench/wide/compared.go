package wide

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
)

// operation is something that both stores can do, each by its own commands. It returns
// the values that it read, if it reads.
type operation func(context.Context, *caller) ([][]byte, error)

// ttl is longer than any run.
const ttl = "3600"

// compared has the operations that are timed on Valkey too.
var compared = map[string]operation{
	"write": func(ctx context.Context, c *caller) ([][]byte, error) {
		if c.valkey {
			return nil, c.writePlain(ctx, append([]string{"SET"}, c.pairs()...))
		}
		return nil, c.writeCausal(ctx, slices.Concat([]string{"WP.SET"}, c.pairs(), []string{c.token, "ID", driver.NewWriteID()}))
	},
	"atomic": func(ctx context.Context, c *caller) ([][]byte, error) {
		if c.valkey {
			return nil, c.writePlain(ctx, append([]string{"MSET"}, c.pairs()...))
		}
		words := []string{"WP.ATOMIC", c.token, "ID", driver.NewWriteID()}
		for pair := range slices.Chunk(c.pairs(), 2) {
			words = append(append(words, "SET"), pair...)
		}
		return nil, c.writeCausal(ctx, words)
	},
	"mset": func(ctx context.Context, c *caller) ([][]byte, error) {
		return nil, c.writePlain(ctx, append([]string{"MSET"}, c.pairs()...))
	},
	"multi": func(ctx context.Context, c *caller) ([][]byte, error) {
		commands := [][]string{{"MULTI"}}
		for pair := range slices.Chunk(c.pairs(), 2) {
			commands = append(commands, []string{"SET", pair[0], pair[1]}, []string{"EXPIRE", pair[0], ttl})
		}
		return nil, c.writePlain(ctx, append(commands, []string{"EXEC"})...)
	},
	"expire": func(ctx context.Context, c *caller) ([][]byte, error) {
		replies, err := c.sendDurably(ctx, []string{"EXPIRE", c.keys[0], ttl})
		if err != nil {
			return nil, err
		}
		if found, _ := replies[0].AsBool(); !found {
			return nil, fmt.Errorf("%w: EXPIRE did not find %s", errWrong, c.keys[0])
		}
		return nil, nil
	},
	"getex": func(ctx context.Context, c *caller) ([][]byte, error) {
		replies, err := c.sendDurably(ctx, []string{"GETEX", c.keys[0], "EX", ttl})
		if err != nil {
			return nil, err
		}
		value, _ := replies[0].AsBytes() // a miss fails the check
		return [][]byte{value}, nil
	},
	"miss-and-fill": missAndFill,
}

func missAndFill(ctx context.Context, c *caller) ([][]byte, error) {
	key, value := fmt.Sprintf("%s:%x", c.keys[0], rand.Uint64()), string(c.value())
	if c.valkey {
		if _, err := c.send(ctx, []string{"GET", key}); err != nil {
			return nil, err
		}
		return nil, c.writePlain(ctx, []string{"SET", key, value, "EX", ttl})
	}
	replies, err := c.send(ctx, []string{"WP.LOAD", key, c.token, "LEASE", key})
	if err != nil {
		return nil, err
	}
	miss, _ := replies[0].AsStrSlice()
	if len(miss) != 3 || miss[2] == "" {
		return nil, fmt.Errorf("%w: the new key %s gave no ticket", errWrong, key)
	}
	return nil, c.writeCausal(ctx, []string{"WP.FILL", key, value, miss[0], miss[2], "EX", ttl, "REV", "1"})
}

// pairs returns the call's keys, each followed by its value. Keys that must share a slot
// lie outside the dataset.
func (c *caller) pairs() (words []string) {
	for i, key := range c.keys {
		if c.oneSlot {
			key = "{" + c.keys[0] + "}" + strconv.Itoa(i)
		}
		words = append(words, key, string(c.data.value(c.numbers[i])))
	}
	return words
}

func (c *caller) writeCausal(ctx context.Context, words []string) error {
	replies, err := c.send(ctx, words)
	if err == nil {
		c.token, err = replies[0].ToString()
	}
	return err
}

func (c *caller) writePlain(ctx context.Context, commands ...[]string) error {
	_, err := c.sendDurably(ctx, commands...)
	return err
}

// sendDurably is send for writes, which Valkey too must have on a replica before they count.
func (c *caller) sendDurably(ctx context.Context, commands ...[]string) ([]valkey.ValkeyResult, error) {
	if c.valkey {
		commands = append(commands, []string{"WAIT", "1", "0"})
	}
	return c.send(ctx, commands...)
}

// send pipelines commands on one connection.
func (c *caller) send(ctx context.Context, commands ...[]string) ([]valkey.ValkeyResult, error) {
	built := make(valkey.Commands, len(commands))
	for i, words := range commands {
		built[i] = c.stock.B().Arbitrary(words[0]).Args(words[1:]...).Build()
	}
	var failures []error
	replies := c.stock.DoMulti(ctx, built...)
	for _, reply := range replies {
		if err := reply.Error(); !valkey.IsValkeyNil(err) {
			failures = append(failures, err)
		}
	}
	return replies, errors.Join(failures...)
}
