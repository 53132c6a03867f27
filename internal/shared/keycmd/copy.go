package keycmd

import (
	"bytes"
	"slices"
	"sync"
)

// OnlyPuts reports whether an encoded command only stores a value from a backup or an old cache.
func OnlyPuts(command []byte) bool { return puts(command, func([][]byte) bool { return true }) }

// IsCopy reports whether it also leaves alone any value that the key has.
func IsCopy(command []byte) bool {
	return puts(command, func(options [][]byte) bool {
		return slices.ContainsFunc(options, func(option []byte) bool { return bytes.EqualFold(option, []byte("NX")) })
	})
}

var putCode = sync.OnceValue(func() byte { return byName["put"].code })

func puts(command []byte, with func(options [][]byte) bool) bool {
	if len(command) == 0 || command[0] != codeTransaction && command[0] != putCode() {
		return false
	}
	return each(command, func(s *Spec, args [][]byte) bool { return s.code == putCode() && with(args[2:]) })
}
