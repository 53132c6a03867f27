package server

import (
	"errors"
	"slices"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// EVAL and its kin. A server keeps the scripts that it is given, and sends the whole script with each decision.

var errNoScript = errors.New("NOSCRIPT No matching script.") //nolint:staticcheck,revive // clients match Redis's words

func runsScript(name []byte) bool {
	return is(name, "EVAL") || is(name, "EVALSHA") || runsReadOnly(name)
}

func runsReadOnly(name []byte) bool { return is(name, "EVAL_RO") || is(name, "EVALSHA_RO") }

// encodeScript takes a script or its digest, and then its arguments.
func (s *Server) encodeScript(dst, name []byte, args [][]byte) ([]byte, error) {
	if len(args) == 0 {
		return dst, wrongArity(name)
	}
	source := args[0]
	if is(name, "EVAL") || is(name, "EVAL_RO") {
		if _, err := s.scripts.Load(source); err != nil {
			return dst, err
		}
	} else if source = s.scripts.Source(source); source == nil {
		return dst, errNoScript
	}
	return keycmd.EncodeScript(dst, source, args[1:], runsReadOnly(name))
}

// scriptKeys returns those of EVAL script numkeys [key ...] [arg ...].
func scriptKeys(args [][]byte) ([][]byte, error) {
	switch n, ok := resp.ParseInt(args[2]); {
	case !ok:
		return nil, keycmd.ErrNotInteger
	case n < 0:
		return nil, errors.New("ERR Number of keys can't be negative")
	case n > int64(len(args)-3):
		return nil, errors.New("ERR Number of keys can't be greater than number of args")
	default:
		return args[3 : 3+n], nil
	}
}

// encodeAny is encodePlain, for scripts too.
func (s *Server) encodeAny(args [][]byte) ([]byte, error) {
	if !runsScript(args[0]) {
		return encodePlain(args)
	}
	keys, err := scriptKeys(args)
	if err != nil {
		return nil, err
	}
	script, err := s.encodeScript(nil, args[0], slices.Concat(args[1:2], args[3+len(keys):]))
	if err != nil {
		return nil, err
	}
	if keycmd.LetPublish(script); len(keys) <= 1 {
		return script, nil
	}
	return keycmd.On(nil, keys, script)
}

func (c *plainSession) eval(args [][]byte) error {
	keys, _ := scriptKeys(args)
	command, err := c.server.encodeAny(args)
	switch {
	case err != nil:
		return err
	case len(keys) == 0:
		c.runHeld()
		return c.runKeyless(command)
	case !keycmd.Writes(command):
		if keys, err = keycmd.AddKeys(nil, keys...); err != nil {
			return err
		}
		return c.holdRead(keys, heldRead{command: command})
	}
	return c.holdDecision(keys[0], command)
}

func (c *conn) script(args [][]byte) error {
	switch library := &c.server.scripts; {
	case is(args[1], "LOAD") && len(args) == 3:
		digest, err := library.Load(args[2])
		if err != nil {
			return err
		}
		c.out = resp.AppendBulk(c.out, digest)
	case is(args[1], "EXISTS") && len(args) > 2:
		c.out = resp.AppendArray(c.out, len(args)-2)
		for _, digest := range args[2:] {
			var known int64
			if library.Source(digest) != nil {
				known = 1
			}
			c.out = resp.AppendInt(c.out, known)
		}
	case is(args[1], "FLUSH") && (len(args) == 2 || len(args) == 3 && (is(args[2], "SYNC") || is(args[2], "ASYNC"))):
		library.Flush()
		c.out = resp.AppendOK(c.out)
	case is(args[1], "KILL") && len(args) == 2:
		return errors.New("NOTBUSY No scripts in execution right now.") //nolint:staticcheck,revive // clients match Redis's words
	default:
		return unknownSubcommand(args)
	}
	return nil
}
