package keycmd

import (
	"bytes"
	"slices"
	"sync"
)

var putCode = sync.OnceValue(func() byte { return byName["put"].code })

// IsPut reports whether an encoded command only gives a key a value from a backup or an old cache.
func IsPut(command []byte) bool {
	return len(command) > 0 && (command[0] == codeTransaction || command[0] == putCode()) &&
		each(command, func(s *Spec, _ [][]byte) bool { return s.code == putCode() })
}

// IsCopy reports whether such a command takes only a key with no value, by NX.
func IsCopy(command []byte) bool {
	return IsPut(command) && each(command, func(_ *Spec, args [][]byte) bool {
		return slices.ContainsFunc(args[2:], func(option []byte) bool { return bytes.EqualFold(option, []byte("NX")) })
	})
}
