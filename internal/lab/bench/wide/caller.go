package wide

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/valkey-io/valkey-go"

	"github.com/waypoint-cache/waypoint/client"
	"github.com/waypoint-cache/waypoint/internal/lab/bench/driver"
)

// caller is one session that repeats a command on random keys.
type caller struct {
	goClient *client.Client
	session  *client.Session
	stock    valkey.Client
	token    string
	data     *dataset
	numbers  []int
	keys     []string
	// valkey says that the server is one, and oneSlot is as in a testCase.
	valkey, oneSlot bool
}

// newCaller takes a nil goClient for Valkey.
func newCaller(goClient *client.Client, stock valkey.Client, data *dataset, of testCase) (*caller, error) {
	session, err := client.Import(data.token)
	return &caller{
		goClient: goClient, session: session, stock: stock, token: data.token, data: data,
		numbers: make([]int, of.keys), keys: make([]string, of.keys), valkey: goClient == nil, oneSlot: of.oneSlot,
	}, err
}

// spare names a key outside the dataset, for deletes.
func (c *caller) spare() string { return c.keys[0] + ":spare" }

func (c *caller) value() []byte { return c.data.value(c.numbers[0]) }

// goCommands return the values that they read, if they read.
var goCommands = map[string]operation{
	"Get": func(ctx context.Context, c *caller) ([][]byte, error) {
		value, _, err := c.goClient.Get(ctx, c.keys[0])
		return [][]byte{value}, err
	},
	"GetOrLoad": func(ctx context.Context, c *caller) ([][]byte, error) {
		value, err := c.goClient.GetOrLoad(ctx, c.keys[0]+":filled", 0, func(context.Context) ([]byte, error) { return c.value(), nil })
		return [][]byte{value}, err
	},
	"MGet":    func(ctx context.Context, c *caller) ([][]byte, error) { return c.goClient.MGet(ctx, c.keys...) },
	"GetEach": func(ctx context.Context, c *caller) ([][]byte, error) { return c.goClient.GetEach(ctx, c.keys...) },
	"Set": func(ctx context.Context, c *caller) ([][]byte, error) {
		return nil, c.goClient.Set(ctx, c.keys[0], c.value(), 0)
	},
	"Atomic": func(ctx context.Context, c *caller) ([][]byte, error) {
		changes := make([]client.Change, len(c.keys))
		for i, key := range c.keys {
			changes[i] = client.Change{Key: key, Value: c.data.value(c.numbers[i])}
		}
		return nil, c.goClient.Atomic(ctx, changes...)
	},
	"Del": func(ctx context.Context, c *caller) ([][]byte, error) { return nil, c.goClient.Del(ctx, c.spare()) },
}

func (c *caller) call(ctx context.Context, command string) (err error) {
	for i := range c.keys {
		c.numbers[i] = rand.IntN(c.data.keys)
		c.keys[i] = c.data.key(c.numbers[i])
	}
	var values [][]byte
	if do := goCommands[command]; do != nil {
		values, err = do(client.WithSession(ctx, c.session), c)
	} else if do := compared[command]; do != nil {
		values, err = do(ctx, c)
	} else {
		values, err = c.callStock(ctx, command)
	}
	if err != nil || values == nil {
		return err
	}
	return c.data.check(c.numbers, values)
}

func (c *caller) callStock(ctx context.Context, command string) ([][]byte, error) {
	plain, causal := strings.CutPrefix(command, "WP.")
	send := c.stock.B().Arbitrary(command)
	switch plain {
	case "GET", "MGET":
		send = send.Args(c.keys...)
	case "SET":
		send = send.Args(c.keys[0], valkey.BinaryString(c.value()))
	case "DEL":
		send = send.Args(c.spare())
	}
	switch command {
	case "WP.GET", "WP.MGET":
		send = send.Args(c.token)
	case "WP.SET", "WP.DEL":
		send = send.Args(c.token, "ID", driver.NewWriteID())
	case "WP.MERGE":
		send = send.Args(c.token + "." + c.data.token)
	}
	reply, err := c.stock.Do(ctx, send.Build()).ToMessage()
	if err != nil && !valkey.IsValkeyNil(err) {
		return nil, err
	}
	parts := []valkey.ValkeyMessage{reply}
	if reply.IsArray() {
		parts, _ = reply.ToArray()
	}
	if causal {
		if len(parts) == 0 || !parts[0].IsString() {
			return nil, fmt.Errorf("%w: no token in the reply", errWrong)
		}
		c.token, _ = parts[0].ToString()
		parts = parts[1:]
	}
	if !strings.HasSuffix(plain, "GET") {
		return nil, nil
	}
	values := make([][]byte, len(parts))
	for i, part := range parts {
		values[i], _ = part.AsBytes() // a miss fails the check
	}
	return values, nil
}
