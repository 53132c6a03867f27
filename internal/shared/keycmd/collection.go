package keycmd

import "encoding/binary"

// items returns how many entries a value other than a string has.
func (s *State) items() int {
	if s.Type == String {
		return 0
	}
	n, _ := binary.Uvarint(s.Value)
	return int(min(n, uint64(len(s.Value))))
}
