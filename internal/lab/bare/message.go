//go:build linux

package main

import "encoding/binary"

var le = binary.LittleEndian

// A message begins with its length in three bytes, its kind, the machine and node that it is
// for, those that it is from, and the number of a call.
const (
	kindRead = iota
	kindValue
	kindWrite
	kindEntry
	kindAck
	kindFar
	kindReport

	atKind, atTo, atFrom, atCall, headerBytes = 3, 4, 6, 8, 12
)

func lengthOf(m []byte) int { return int(le.Uint32(m) & (1<<24 - 1)) }

func (p *process) begin(b []byte, kind, size, machine, node int, call uint32) []byte {
	b = le.AppendUint32(b, uint32(headerBytes+size)|uint32(kind)<<24)
	return le.AppendUint32(append(b, byte(machine), byte(node), byte(p.machine), byte(p.node)), call)
}
