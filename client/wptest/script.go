package wptest

import (
	"errors"
	"fmt"
	"slices"

	"github.com/waypoint-cache/waypoint/client/internal/scripts"
	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
)

// A Script stands in for Lua, which the fake cannot run. Call runs a command on the script's key,
// which it omits. Replies are as those of Client.Do. If a command fails, so does the script, and
// its earlier writes stand.
type Script func(call func(command string, args ...string) any, args []string) any

// Define has the fake run a function in place of the script with this source.
func (f *Fake) Define(source string, script Script) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.model.scripts[source] = script
}

type standIns map[string]Script

func clientsScripts() standIns {
	return standIns{scripts.IncrWithTTL: func(call func(string, ...string) any, args []string) any {
		call("INCRBY", args[0])
		call("PEXPIRE", args[1], "NX")
		return call("GET")
	}}
}

func (all standIns) Run(dst keycmd.Reply, s keycmd.Script) (_ keycmd.Reply, failure error) {
	script := all[string(s.Source)]
	if script == nil {
		return dst, errors.New("ERR the fake runs no Lua; give it a function for this script with Fake.Define")
	}
	args := make([]string, len(s.Args))
	for i, arg := range s.Args {
		args[i] = string(arg)
	}
	var refusal keycmd.Reply // that of the command that failed
	result := script(func(command string, args ...string) any {
		if failure != nil || refusal != nil {
			return nil
		}
		reply, err := s.Call(nil, slices.Concat([][]byte{[]byte(command)}, s.Keys, bytesOf(args)))
		if failure = err; err != nil {
			return nil
		}
		if reply.Value().Err() != nil {
			refusal = reply
		}
		return scripts.Plain(reply.Value())
	}, args)
	if refusal != nil {
		return append(dst, refusal...), nil
	}
	return appendResult(dst, result), failure
}

func appendResult(dst keycmd.Reply, result any) keycmd.Reply {
	switch v := result.(type) {
	case nil:
		return dst.Null()
	case int:
		return dst.Int(int64(v))
	case int64:
		return dst.Int(v)
	case string:
		return dst.Bulk([]byte(v))
	case []any:
		dst = dst.Array(len(v))
		for _, elem := range v {
			dst = appendResult(dst, elem)
		}
		return dst
	}
	return dst.Error(fmt.Sprintf("ERR a script cannot return a %T", result))
}
