package keycmd

// UndoesNothing reports whether an encoded command keeps what the commands before it have made of a
// key, which has a value or not. It then only reads, adds, or changes nothing but a value that it names.
func UndoesNothing(command []byte, found bool) bool {
	if len(command) > 0 && command[0] == codeTransaction {
		commands, ok := splitItems(nil, command[1:])
		for _, each := range commands {
			ok = ok && UndoesNothing(each, found)
		}
		return ok
	}
	spec, args := decode(command, nil)
	if spec == nil || !spec.Writes {
		return !Writes(command)
	}
	switch spec.Name {
	case "incr", "incrby", "decr", "decrby", "incrbyfloat", "hincrby", "hincrbyfloat", "zincrby",
		"append", "lpush", "rpush", "lpushx", "rpushx", "delifeq":
		return true
	case "setnx", "msetnx":
		return found
	case "set":
		o, _ := ParseSetOptions(args[1:])
		return o.nx && found || o.ifEqual
	}
	return false
}
