package server

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/gateway"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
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

// wpDo is WP.DO key token ID id [WITH count key ...] COMMAND [arg ...].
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
	if r.buf, err = c.server.encodeDecision(r.buf, args[1], args[5:]); err != nil {
		return err
	}
	keys, err := c.keysToDecide(args[1], r.buf)
	if err != nil {
		return err
	}
	r.Value, r.form.style, r.AnyKey = r.buf, asDecided, c.mayUseAnyKey()
	return c.start(r, gateway.Decide, keys, args[2])
}

// encodeDecision takes WP.DO's words from WITH or its command on.
func (s *Server) encodeDecision(dst, key []byte, words [][]byte) ([]byte, error) {
	switch {
	case runsScript(words[0]):
		return s.encodeScript(dst, words[0], words[1:])
	case !is(words[0], "WITH"):
		return keycmd.Encode(dst, words[0], words[1:])
	case len(words) < 3:
		return dst, errWith
	}
	n, ok := resp.ParseInt(words[1])
	if !ok || n < 0 || n >= int64(len(words)-2) || !runsScript(words[2+n]) {
		return dst, errWith
	}
	script, err := s.encodeScript(nil, words[2+n], words[3+n:])
	if err != nil {
		return dst, err
	}
	return keycmd.On(dst, append([][]byte{key}, words[2:2+n]...), script)
}

var errWith = errors.New("ERR WITH takes the number of a script's further keys, those keys, and then EVAL or one of its kin")

// keysNamed returns the different keys of an encoded command, beginning with its own.
func keysNamed(key, command []byte) ([][]byte, error) {
	return keycmd.AddKeys([][]byte{key}, keycmd.Named(nil, command)...)
}

// keysToDecide is keysNamed for a decision, which takes both grants for each key.
func (c *pipeline) keysToDecide(key, command []byte) ([][]byte, error) {
	keys, err := keysNamed(key, command)
	return keys, cmp.Or(checkKeys(keys), err, authorizeUse(c.user.Load(), keys, true, true))
}

func (c *pipeline) mayUseAnyKey() bool {
	user := c.user.Load()
	return user != nil && user.Read.CoverAll() && user.Write.CoverAll()
}

// wpReadKey is WP.READ key token COMMAND [arg ...].
func (c *conn) wpReadKey(args [][]byte) error {
	command, err := keycmd.Encode(nil, args[3], args[4:])
	switch {
	case err != nil:
		return err
	case len(keycmd.Named(nil, command)) > 0 && !keycmd.Writes(command):
		return errors.New("ERR WP.READ takes one key; read several with WP.MGET")
	case keycmd.Writes(command):
		return fmt.Errorf("ERR %s may write, so send it with WP.DO", bytes.ToUpper(args[3]))
	}
	return c.startRead(tokenValues, args[1:2], args[2], command)
}

// encodePlain encodes a command that begins with its name and its key.
func encodePlain(args [][]byte) ([]byte, error) { return keycmd.Encode(nil, args[0], args[2:]) }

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

// callOn returns the call of a command that only reads, given what a read has found of its keys.
func callOn(keys [][]byte, found []gateway.Result, command []byte, now stamp.Time) keycmd.Call {
	call := keycmd.Call{Key: keys[0], Command: command, Now: now}
	if len(keys) > 1 {
		call.Other = func(key []byte) (keycmd.State, error) {
			i := slices.IndexFunc(keys, func(read []byte) bool { return bytes.Equal(read, key) })
			if i < 0 {
				return keycmd.State{}, keycmd.ErrUndeclared
			}
			return stateOf(&found[i]), nil
		}
	}
	return call
}

func stateInPlace(v *wire.Value) keycmd.State {
	return keycmd.State{Found: v.Found, Type: decider.TypeOf(v.Type), Value: v.Bytes, Deadline: v.Expires}
}

// isCollection reports whether a read has found a value other than a string.
func isCollection(found bool, t table.Type) bool { return found && t > table.DecidedString }
