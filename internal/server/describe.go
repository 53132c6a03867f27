package server

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// command answers COMMAND, from which cluster clients learn where keys are.
func (c *conn) command(args [][]byte) error {
	switch {
	case len(args) == 1 || len(args) == 2 && is(args[1], "INFO"):
		c.out = resp.AppendArray(c.out, len(commands))
		for _, name := range slices.Sorted(maps.Keys(commands)) {
			c.describe(name)
		}
	case is(args[1], "INFO"):
		const mostEach = 128
		return c.inRoomFor(mostEach*len(args), func() {
			c.out = resp.AppendArray(c.out, len(args)-2)
			for _, name := range args[2:] {
				c.describe(strings.ToLower(string(name)))
			}
		})
	case is(args[1], "COUNT"):
		c.out = resp.AppendInt(c.out, int64(len(commands)))
	case is(args[1], "LIST") && len(args) == 2:
		c.out = resp.AppendCommand(c.out, slices.Sorted(maps.Keys(commands))...)
	case is(args[1], "GETKEYS") && len(args) > 2:
		return c.commandKeys(args[2:])
	default:
		return unknownSubcommand(args)
	}
	return nil
}

func (c *conn) describe(name string) {
	cmd := commands[name]
	if cmd == nil {
		c.out = c.version.AppendNull(c.out)
		return
	}
	c.out = resp.AppendInt(resp.AppendBulk(resp.AppendArray(c.out, 10), name), int64(cmd.arity))
	var flags []string
	switch {
	case cmd.flags&writes != 0:
		flags = append(flags, "write")
	case cmd.flags&reads != 0:
		flags = append(flags, "readonly")
	}
	if cmd.flags&countsKeys != 0 {
		flags = append(flags, "movablekeys")
	}
	c.out = c.version.AppendSet(c.out, len(flags))
	for _, flag := range flags {
		c.out = resp.AppendSimple(c.out, flag)
	}
	first := int64(min(1, cmd.lastKey*cmd.lastKey))
	step := first
	if cmd.flags&pairs != 0 {
		step = 2
	}
	c.out = resp.AppendInt(resp.AppendInt(resp.AppendInt(c.out, first), int64(cmd.lastKey)), step)
	for range 4 { // categories, tips, key specifications and subcommands
		c.out = resp.AppendArray(c.out, 0)
	}
}

func (c *conn) commandKeys(args [][]byte) error {
	cmd := lookUp(args[0])
	switch {
	case cmd == nil:
		return errors.New("ERR Invalid command specified")
	case cmd.lastKey == 0 && cmd.flags&(namesKeys|countsKeys) == 0:
		return errors.New("ERR The command has no key arguments")
	case !cmd.takes(len(args)) || len(args) < 2:
		return errors.New("ERR Invalid number of arguments specified for command")
	}
	keys, bytes := cmd.keys(args), 0
	for _, key := range keys {
		bytes += len(key) + framingBytes
	}
	return c.inRoomFor(bytes, func() { c.out = resp.AppendCommand(c.out, keys...) })
}
