package transfer

import (
	"fmt"
	"strconv"
	"strings"
)

const slotCount = 16384

// slots is a set of a Redis cluster's hash slots.
type slots [slotCount]bool

func (s *slots) add(other *slots) {
	for i := range s {
		s[i] = s[i] || other[i]
	}
}

// outside returns how many of the slots are not among others.
func (s *slots) outside(others *slots) (n int) {
	for i := range s {
		if s[i] && !others[i] {
			n++
		}
	}
	return n
}

// ownership is what one server says of its cluster's slots.
type ownership struct {
	// assigned have some primary, alive or not. All the keys of those in own are on this server.
	assigned, own slots
	// epoch is the server's config epoch, which rises when it takes a slot over.
	epoch string
}

// parseOwnership reads a reply to CLUSTER NODES.
func parseOwnership(nodes string) (*ownership, error) {
	const flags, epoch, firstRange = 2, 6, 8
	o := new(ownership)
	for line := range strings.Lines(nodes) {
		fields := strings.Fields(line)
		if len(fields) < firstRange {
			continue
		}
		myself := strings.Contains(fields[flags], "myself")
		if myself {
			o.epoch = fields[epoch]
		}
		for _, field := range fields[firstRange:] {
			// A slot that is changing hands follows the ranges, as "[7->-id]" or "[7-<-id]".
			text, moving := strings.CutPrefix(field, "[")
			from, to, isRange := strings.Cut(text, "-")
			if moving || !isRange {
				to = from
			}
			first, firstErr := strconv.Atoi(from)
			last, lastErr := strconv.Atoi(to)
			if firstErr != nil || lastErr != nil || last >= slotCount {
				return nil, fmt.Errorf("CLUSTER NODES gave %.100q for a range of slots", field)
			}
			for slot := first; slot <= last; slot++ {
				o.assigned[slot] = true
				if myself {
					o.own[slot] = !moving
				}
			}
		}
	}
	return o, nil
}
