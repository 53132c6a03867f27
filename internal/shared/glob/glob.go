// Package glob matches Redis's patterns, as in KEYS and SCAN.
package glob

import "fmt"

// maxPatternBytes bounds the work for each byte that is matched.
const maxPatternBytes = 1024

// Work estimates the most nanoseconds that it takes to compile a pattern, and match so many bytes.
func Work(glob []byte, textBytes int) int {
	size := min(len(glob), maxPatternBytes)
	return 2000 + 500*size + textBytes*(6+2*(size/64))
}

// Compile returns a pattern's matcher, which takes linear time whatever the pattern. Only one goroutine may use it.
//
// A pattern is stars, and steps that each match one byte. The matcher keeps a bit for each number
// of steps that the key so far can have taken.
func Compile(glob []byte) (func(key []byte) bool, error) {
	if len(glob) > maxPatternBytes {
		return nil, fmt.Errorf("ERR the pattern is over the limit of %d bytes", maxPatternBytes)
	}
	if string(glob) == "*" {
		return func([]byte) bool { return true }, nil
	}
	words, steps := len(glob)/64+1, 0
	// For each byte, advances has the steps that match it. Stays has the places of the stars.
	advances, stays, taken := make([]uint64, 256*words), make([]uint64, words), make([]uint64, words)
	for len(glob) > 0 {
		word, bit := steps/64, uint64(1)<<(steps%64)
		if glob[0] == '*' {
			stays[word], glob = stays[word]|bit, glob[1:]
			continue
		}
		var matches class
		matches, glob = cutStep(glob)
		for b, match := range matches {
			if match {
				advances[b*words+word] |= bit
			}
		}
		steps++
	}
	return func(key []byte) bool {
		clear(taken)
		taken[0] = 1
		for _, b := range key {
			var carry, alive uint64
			for word, advancing := range advances[int(b)*words:][:words] {
				advancing &= taken[word]
				taken[word] = taken[word]&stays[word] | advancing<<1 | carry
				carry, alive = advancing>>63, alive|taken[word]
			}
			if alive == 0 {
				return false
			}
		}
		return taken[steps/64]>>(steps%64)&1 != 0
	}, nil
}

// class is a set of bytes.
type class [256]bool

func (c *class) put(low, high byte, in bool) {
	for b := int(low); b <= int(high); b++ {
		c[b] = in
	}
}

// cutStep returns what the first step matches, and the rest of the pattern.
func cutStep(glob []byte) (matches class, rest []byte) {
	switch {
	case glob[0] == '[':
		return cutClass(glob[1:])
	case glob[0] == '?':
		matches.put(0, 255, true)
		return matches, glob[1:]
	case glob[0] == '\\' && len(glob) > 1:
		glob = glob[1:]
	}
	matches[glob[0]] = true
	return matches, glob[1:]
}

// cutClass reads what follows a '[', and returns what follows its ']'.
func cutClass(glob []byte) (matches class, rest []byte) {
	negated := len(glob) > 0 && glob[0] == '^'
	if negated {
		matches.put(0, 255, true)
		glob = glob[1:]
	}
	for len(glob) > 0 && glob[0] != ']' {
		low, high, width := glob[0], glob[0], 1
		if low == '\\' && len(glob) > 1 {
			low, high, width = glob[1], glob[1], 2
		} else if len(glob) > 2 && glob[1] == '-' {
			low, high, width = min(low, glob[2]), max(low, glob[2]), 3
		}
		matches.put(low, high, !negated)
		glob = glob[width:]
	}
	return matches, glob[min(1, len(glob)):]
}
