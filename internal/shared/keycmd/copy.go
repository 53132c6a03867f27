package keycmd

import (
	"bytes"
	"slices"
	"sync"
)

var putCode = sync.OnceValue(func() byte { return byName["put"].code })

// IsCopy reports whether an encoded command only gives a key with no value one from a backup or an old cache, by PUT with NX.
func IsCopy(command []byte) bool {
	if len(command) == 0 || command[0] != codeTransaction && command[0] != putCode() {
		return false
	}
	return each(command, func(s *Spec, args [][]byte) bool {
		return s.code == putCode() && slices.ContainsFunc(args[2:], func(option []byte) bool { return bytes.EqualFold(option, []byte("NX")) })
	})
}
