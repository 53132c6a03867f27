package keycmd

import "slices"

// UndoesNothing reports whether an encoded command keeps what the commands before it have made of a
// key, which has a value or not. It then only reads, adds to that value, or fails because of it.
func UndoesNothing(command []byte, found bool) bool {
	return !Writes(command) || each(command, func(spec *Spec, args [][]byte) bool {
		switch spec.Name {
		case "append", "lpush", "rpush", "lpushx", "rpushx", "setnx", "msetnx", "holdall":
			return found
		case "set":
			o, _ := ParseSetOptions(args[1:])
			return o.nx && found
		}
		return !spec.Writes || spec.counts() && found
	})
}

func (s *Spec) counts() bool {
	switch s.Name {
	case "incr", "incrby", "decr", "decrby", "incrbyfloat", "hincrby", "hincrbyfloat", "zincrby":
		return true
	}
	return false
}

// each reports whether a command, or every one of a transaction, passes a test. No script does.
func each(command []byte, passes func(*Spec, [][]byte) bool) bool {
	if command = inner(command); len(command) > 0 && command[0] == codeTransaction {
		commands, ok := splitItems(nil, command[1:])
		return ok && !slices.ContainsFunc(commands, func(one []byte) bool { return !each(one, passes) })
	}
	spec, args := decode(command, nil)
	return spec != nil && passes(spec, args)
}

// IsDelete reports whether an encoded command is a lone DEL of one key. Unlike one beside a read, it does not poll for a value.
func IsDelete(command []byte) bool {
	return len(command) == 1 && (command[0] == byName["del"].code || command[0] == byName["unlink"].code)
}

// adds reports whether the command puts entries in a collection, and so counts as a write even if they are there.
func (s *Spec) adds() bool {
	switch s.Name {
	case "sadd", "hset", "hmset", "zadd":
		return true
	}
	return false
}
