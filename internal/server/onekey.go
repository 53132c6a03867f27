package server

import (
	"bytes"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

// The commands of package keycmd. One that writes is a decision, which its key's home runs.
// One that only reads is run here, on the value that an ordinary read finds.

// addKeyCommands adds those that have no handler of their own.
func addKeyCommands() {
	for _, spec := range keycmd.Specs() {
		cmd := &command{spec.Name, (*conn).readKey, spec.Arity, reads | deferred, 1, byKeys, nil}
		if spec.Writes { // its reply tells of the value, so it takes both grants
			cmd.run, cmd.flags = (*conn).decideKey, cmd.flags|writes
		}
		if commands[cmd.name] == nil {
			commands[cmd.name] = cmd
		}
	}
}

// wpDo is WP.DO key token ID id COMMAND [arg ...].
func (c *conn) wpDo(args [][]byte) (err error) {
	if !is(args[3], "ID") {
		return errNoID
	}
	if len(args) < 6 {
		return wrongArity(args[0])
	}
	r := newRequest(tokenValues)
	if err = c.takeID(r, args[4]); err != nil {
		return err
	}
	if retimes, err := c.retimesFreeKey(r, args[1], args[5], args[6:]); err != nil {
		return err
	} else if retimes {
		return c.start(r, gateway.Expire, args[1:2], args[2])
	}
	if name, rest := args[5], args[6:]; runsScript(name) {
		r.buf, err = c.server.encodeScript(r.buf, name, rest)
	} else {
		r.buf, err = keycmd.Encode(r.buf, name, rest)
	}
	if err != nil {
		return err
	}
	r.Value, r.form.style = r.buf, asDecided
	return c.start(r, gateway.Decide, args[1:2], args[2])
}

// wpReadKey is WP.READ key token COMMAND [arg ...].
func (c *conn) wpReadKey(args [][]byte) error {
	command, err := keycmd.Encode(nil, args[3], args[4:])
	switch {
	case err != nil:
		return err
	case keycmd.Writes(command):
		return fmt.Errorf("ERR %s may write, so send it with WP.DO", bytes.ToUpper(args[3]))
	}
	return c.startRead(tokenValues, args[1:2], args[2], command)
}

// encodePlain encodes a command that begins with its name and its key.
func encodePlain(args [][]byte) ([]byte, error) {
	if spec := keycmd.Find(args[0]); spec != nil && spec.Variadic() && len(args) > spec.Arity {
		return nil, keycmd.ErrSeveralKeys
	}
	return keycmd.Encode(nil, args[0], args[2:])
}

func (c *plainSession) readKey(args [][]byte) error {
	command, err := encodePlain(args)
	if err != nil {
		return err
	}
	return c.holdRead(args[1:2], heldRead{command: command})
}

func (c *plainSession) decideKey(args [][]byte) error {
	command, err := encodePlain(args)
	if err != nil {
		return err
	}
	return c.holdDecision(args[1], command)
}

func stateOf(r *gateway.Result) keycmd.State {
	return keycmd.State{Found: r.Found, Type: decider.TypeOf(r.Type), Value: r.Value, Deadline: r.Expires}
}

func stateInPlace(v *wire.Value) keycmd.State {
	return keycmd.State{Found: v.Found, Type: decider.TypeOf(v.Type), Value: v.Bytes, Deadline: v.Expires}
}

// isCollection reports whether a read has found a value other than a string.
func isCollection(found bool, t table.Type) bool { return found && t > table.DecidedString }
