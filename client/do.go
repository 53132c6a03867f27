package client

import (
	"context"
	"fmt"

	"github.com/waypoint-cache/waypoint/client/internal/scripts"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// Do makes a decision: it runs one of Redis's commands on key, in that key's home region. The
// arguments omit the key. Decisions on a key happen one at a time, whatever regions they come from,
// and each happens once, however often the Client has to send it. SetIfAbsent, Incr, HSet and
// their kin are decisions too.
//
// The reply is nil, an int64, a string, or an []any of those. If the command itself fails, as with
// ErrWrongType, it has changed nothing. After a Retryable error it may have happened, and a second
// call is a second decision, unless both are made WithMessageID.
func (c *Client) Do(ctx context.Context, key, command string, args ...string) (any, error) {
	reply, err := c.do(ctx, key, command, args...)
	return scripts.Plain(reply), err
}

// Read is Do for a command that only reads. Like Get, it is answered in this region, and
// reflects the session's past.
func (c *Client) Read(ctx context.Context, key, command string, args ...string) (any, error) {
	reply, err := c.read(ctx, key, command, args...)
	return scripts.Plain(reply), err
}

// Eval runs a Lua script as one decision. Its KEYS[1] is key, and it may use others of that hash tag.
// As in Redis, the writes that a script has made stand if it then raises an error.
func (c *Client) Eval(ctx context.Context, key, script string, args ...string) (any, error) {
	return c.Do(ctx, key, "EVAL", append([]string{script}, args...)...)
}

func (c *Client) do(ctx context.Context, key, command string, args ...string) (resp.Value, error) {
	return c.onKey(ctx, "WP.DO", key, command, args)
}

func (c *Client) read(ctx context.Context, key, command string, args ...string) (resp.Value, error) {
	return c.onKey(ctx, "WP.READ", key, command, args)
}

func (c *Client) onKey(ctx context.Context, name, key, command string, args []string) (resp.Value, error) {
	if err := checkCommand(command, args); err != nil {
		return resp.Value{}, err
	}
	b, err := c.begin(ctx, key)
	if err != nil {
		return resp.Value{}, err
	}
	defer b.release()
	cmd, words := b.add(mainLane, b.routes.of(key), 1), 3+len(args)
	if name == "WP.DO" {
		words += 2
	}
	cmd.start(name, words)
	cmd.text = resp.AppendBulk(resp.AppendBulk(cmd.text, key), b.token)
	if cmd.writes() {
		c.identify(ctx, cmd, 0)
	} else {
		c.expect(cmd, key)
	}
	cmd.text = resp.AppendBulk(cmd.text, command)
	for _, arg := range args {
		cmd.text = resp.AppendBulk(cmd.text, arg)
	}
	if len(cmd.text) >= bulkBytes {
		cmd.lane = bulkLane
	}
	if err := b.exchange(ctx); err != nil {
		return resp.Value{}, err
	}
	if cmd.rest[0].Kind == resp.Error {
		return resp.Value{}, newServerError(cmd.from.addr, cmd.rest[0].Text)
	}
	return cmd.rest[0], nil
}

// checkCommand refuses a command that would end the connection which all calls share.
func checkCommand(command string, args []string) error {
	size := len(command)
	for _, arg := range args {
		size += len(arg)
	}
	if size > keycmd.MaxCommandBytes || len(args) > maxCommandArgs {
		return fmt.Errorf("%w: %d arguments of %d bytes are over the limit of %d and %d bytes", ErrInvalid, len(args), size, maxCommandArgs, keycmd.MaxCommandBytes)
	}
	return nil
}

const maxCommandArgs = 16384

// wraps reports whether the call carries one of Redis's commands, whose reply may have any shape.
func (c *call) wraps() bool { return c.name == "WP.DO" || c.name == "WP.READ" }
