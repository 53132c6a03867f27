package keycmd

import "slices"

// OnlyFrees reports whether an encoded command can only read, delete or shorten a value, or change its TTL.
// Nobody can tell that of a script.
func OnlyFrees(command []byte) bool {
	switch command = inner(command); {
	case !Writes(command):
		return true
	case command[0] == codeTransaction:
		commands, _ := splitItems(nil, command[1:])
		return !slices.ContainsFunc(commands, func(one []byte) bool { return !OnlyFrees(one) })
	case int(command[0]) >= len(specs):
		return false
	}
	switch specs[command[0]].Name {
	case "del", "unlink", "getdel", "delifeq", "persist", "expire", "pexpire", "expireat", "pexpireat", "getex",
		"hdel", "srem", "spop", "zrem", "zremrangebyrank", "zremrangebyscore", "zpopmin", "zpopmax", "lpop", "rpop", "lrem", "ltrim":
		return true
	}
	return false
}
