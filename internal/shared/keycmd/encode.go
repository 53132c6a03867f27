package keycmd

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// An encoded command is a byte, its place in the table or one of these, and then an item for
// each argument. It passes between peers, and is never stored.
const (
	codeTransaction = 255 - iota
	codeScript
	codeReadOnlyScript
	codeOn
	codePublishingScript
)

// ErrLargeCommand refuses one of over MaxCommandBytes.
var ErrLargeCommand = fmt.Errorf("ERR the arguments are too large: this command's value is limited to %d bytes", MaxValueBytes)

// Encode appends a command, whose arguments omit the key. It checks their number and size.
// What they say is checked when it runs. An error's text is fit for a reply.
func Encode(dst []byte, name []byte, args [][]byte) ([]byte, error) {
	spec := Find(name)
	if spec == nil {
		return dst, fmt.Errorf("ERR %.64q is not a command on a key; docs/reference/commands.md lists those", name)
	}
	return spec.Encode(dst, args)
}

// Encode is the function of that name, for a command that has been found.
func (s *Spec) Encode(dst []byte, args [][]byte) ([]byte, error) {
	if !s.takes(len(args)) {
		return dst, wrongArity(s.Name)
	}
	return appendArgs(append(dst, s.code), len(dst), args)
}

// appendArgs completes the command that begins at dst[start].
func appendArgs(dst []byte, start int, args [][]byte) ([]byte, error) {
	for _, arg := range args {
		if len(dst)-start+binary.MaxVarintLen32+len(arg) > MaxCommandBytes {
			return dst[:start], ErrLargeCommand
		}
		dst = appendItem(dst, arg)
	}
	return dst, nil
}

// Command is Encode for a command that is known to be right. It panics otherwise.
func Command(words ...string) []byte {
	args := make([][]byte, len(words))
	for i, word := range words {
		args[i] = []byte(word)
	}
	command, err := Encode(nil, args[0], args[1:])
	if err != nil {
		panic(err)
	}
	return command
}

// Writes reports whether an encoded command may change its key.
func Writes(command []byte) bool {
	command = inner(command)
	return len(command) > 0 && command[0] != codeReadOnlyScript && (int(command[0]) >= len(specs) || specs[command[0]].Writes)
}

// Selects reports whether an encoded command quickly reads what is usually a small part of a value.
func Selects(command []byte) bool {
	if len(command) == 0 || int(command[0]) >= len(specs) {
		return false
	}
	switch specs[command[0]].Name {
	case "get", "mget", "hgetall", "hkeys", "hvals", "smembers", "hscan", "sscan", "zscan":
		return false
	}
	return !Writes(command)
}

// decode reverses Encode. The Spec is nil for any other bytes.
func decode(command []byte, args [][]byte) (*Spec, [][]byte) {
	if len(command) == 0 || int(command[0]) >= len(specs) {
		return nil, nil
	}
	spec := specs[command[0]]
	args, ok := splitItems(args, command[1:])
	if !ok || !spec.takes(len(args)) {
		return nil, nil
	}
	return spec, args
}

// appendItem appends an item: its length as a uvarint, and then its bytes.
func appendItem[T resp.Text](dst []byte, item T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(item))), item...)
}

// itemAt returns the item at an offset, and the offset after it. If no whole item is there,
// that is past the end of b.
func itemAt(b []byte, at int) (item []byte, next int) {
	if at >= len(b) {
		return nil, len(b) + 1
	}
	size, n := uint64(b[at]), 1
	if size >= 0x80 {
		size, n = binary.Uvarint(b[at:])
	}
	if n <= 0 || size > uint64(len(b)-at-n) {
		return nil, len(b) + 1
	}
	next = at + n + int(size)
	return b[at+n : next : next], next
}

func splitItems(items [][]byte, b []byte) (_ [][]byte, ok bool) {
	at := 0
	for at < len(b) {
		var item []byte
		item, at = itemAt(b, at)
		items = append(items, item)
	}
	return items, at == len(b)
}

func wrongArity(name string) error {
	return fmt.Errorf("ERR wrong number of arguments for '%s' command", name)
}

// is reports whether arg is the keyword, in any case.
func is(arg []byte, keyword string) bool {
	return len(arg) == len(keyword) && bytes.EqualFold(arg, []byte(keyword))
}
