package keycmd

import (
	"strings"
	"testing"
)

func TestWhichCommandsUndoNothing(t *testing.T) {
	for text, want := range map[string][2]bool{ // of a key with no value, and of one with a value
		"GET": {true, true}, "INCR": {false, true}, "RPUSH a": {false, true}, "SET new IFEQ old": {}, "DELIFEQ v": {},
		"SET v NX": {false, true}, "SET v XX": {}, "HSET f v": {}, "GETDEL": {}, "LPOP": {}, "EXPIRE 1": {},
		"INCR;GET": {false, true}, "INCR;GETSET 0": {},
	} {
		var commands [][]byte
		for each := range strings.SplitSeq(text, ";") {
			commands = append(commands, Command(strings.Fields(each)...))
		}
		command := commands[0]
		if len(commands) > 1 {
			command, _ = EncodeTransaction(nil, commands)
		}
		if got := [2]bool{UndoesNothing(command, false), UndoesNothing(command, true)}; got != want {
			t.Errorf("%s: got %v, want %v", text, got, want)
		}
	}
	if UndoesNothing([]byte{codeScript}, true) {
		t.Error("a script may undo anything")
	}
}
