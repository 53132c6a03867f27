package script

import (
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// search matches a Lua pattern by backtracking, which can take exponential time. gopher-lua's
// own matcher cannot be stopped, and this one pays for each step.
type search struct {
	m        *machine
	text     string
	pieces   []piece
	anchored bool
	// The rest describes the last match.
	from, to int
	captures []capture
}

type capture struct {
	from, to int
	// place says that it is "()", which gives a position.
	place bool
}

// piece is one item of a pattern. Its kind is the character that stands for it: one of "*+-?" or
// zero for a class of bytes, "(", ")", "$", "b" for a balance, "f" for a frontier, or "1" for a repeated capture.
type piece struct {
	kind        byte
	open, close byte
	capture     int
	class       class
}

// class is a set of bytes.
type class [4]uint64

func (c *class) has(b byte) bool { return c[b/64]&(1<<(b%64)) != 0 }

// between returns the bytes in some ranges, each given by its first and last.
func between(ranges string) (c class) {
	for ; ranges != ""; ranges = ranges[2:] {
		for b := int(ranges[0]); b <= int(ranges[1]); b++ {
			c[b/64] |= 1 << (b % 64)
		}
	}
	return c
}

func only(b byte) (c class) {
	c[b/64] = 1 << (b % 64)
	return c
}

func (c class) not() class { return class{^c[0], ^c[1], ^c[2], ^c[3]} }

func (c class) or(d class) class { return class{c[0] | d[0], c[1] | d[1], c[2] | d[2], c[3] | d[3]} }

var namedClasses = map[byte]class{
	'a': between("azAZ"), 'c': between("\x00\x1f\x7f\x7f"), 'd': between("09"), 'l': between("az"), 'p': between("!/:@[`{~"),
	's': between("\t\r  "), 'u': between("AZ"), 'w': between("azAZ09"), 'x': between("09afAF"), 'z': only(0),
}

// escaped returns what a byte means after "%".
func escaped(b byte) class {
	if c, ok := namedClasses[b]; ok {
		return c
	}
	if c, ok := namedClasses[b+'a'-'A']; ok {
		return c.not()
	}
	return only(b)
}

func isDigit(b byte) bool { return b-'0' <= 9 }

func (m *machine) newSearch(text, pattern string, literal bool) *search {
	m.spend(fieldWork + 2*valueWork*len(pattern))
	s := &search{m: m, text: text, pieces: make([]piece, 0, len(pattern))}
	if !literal {
		pattern, s.anchored = strings.CutPrefix(pattern, "^")
		s.parse(pattern)
		return s
	}
	for _, b := range []byte(pattern) {
		s.pieces = append(s.pieces, piece{class: only(b)})
	}
	return s
}

func (s *search) parse(rest string) {
	const maxCaptures = 32
	var open []int
	for rest != "" {
		p, width := piece{kind: rest[0]}, 1
		switch {
		case rest[0] == '(':
			p.capture, open = len(s.captures), append(open, len(s.captures))
			s.captures = append(s.captures, capture{place: strings.HasPrefix(rest, "()")})
			s.require(len(s.captures) <= maxCaptures, "too many captures")
		case rest[0] == ')':
			s.require(len(open) > 0, "invalid pattern capture")
			p.capture, open = open[len(open)-1], open[:len(open)-1]
		case rest == "$":
		case strings.HasPrefix(rest, "%b"):
			s.require(len(rest) >= 4, "unbalanced pattern")
			p, width = piece{kind: 'b', open: rest[2], close: rest[3]}, 4
		case strings.HasPrefix(rest, "%f"):
			s.require(strings.HasPrefix(rest, "%f["), "missing '[' after '%f' in pattern")
			p.kind, rest = 'f', rest[2:]
			p.class, width = s.parseClass(rest)
		case rest[0] == '%' && len(rest) > 1 && isDigit(rest[1]):
			p, width = piece{kind: '1', capture: int(rest[1] - '1')}, 2
			s.require(p.capture < len(s.captures) && !slices.Contains(open, p.capture), "invalid capture index")
		default:
			p.kind = 0
			if p.class, width = s.parseClass(rest); width < len(rest) && strings.IndexByte("*+-?", rest[width]) >= 0 {
				p.kind, width = rest[width], width+1
			}
		}
		s.pieces, rest = append(s.pieces, p), rest[width:]
	}
	s.require(len(open) == 0, "unfinished capture")
}

func (s *search) require(ok bool, otherwise string) {
	if !ok {
		s.m.fail("%s", otherwise)
	}
}

func (s *search) parseClass(pattern string) (c class, width int) {
	switch pattern[0] {
	case '.':
		return c.not(), 1
	case '%':
		s.require(len(pattern) > 1, "malformed pattern (ends with '%')")
		return escaped(pattern[1]), 2
	case '[':
	default:
		return only(pattern[0]), 1
	}
	rest, negated := strings.CutPrefix(pattern[1:], "^")
	for first := true; first || !strings.HasPrefix(rest, "]"); first = false {
		s.require(len(rest) > 1, "malformed pattern (missing ']')")
		switch {
		case rest[0] == '%':
			c, rest = c.or(escaped(rest[1])), rest[2:]
		case rest[1] == '-' && len(rest) > 2 && rest[2] != ']':
			c, rest = c.or(between(rest[:1]+rest[2:3])), rest[3:]
		default:
			c, rest = c.or(only(rest[0])), rest[1:]
		}
	}
	if negated {
		c = c.not()
	}
	return c, len(pattern) - len(rest) + 1
}

// find looks for the first match from an offset on.
func (s *search) find(start int) bool {
	for s.from = start; s.from <= len(s.text); s.from++ {
		if found := s.match(s.pieces, s.from); found || s.anchored {
			return found
		}
	}
	return false
}

// match reports whether the pieces match at an offset, and sets the end of the match if so.
func (s *search) match(pieces []piece, at int) bool {
	for i := range pieces {
		s.m.spend(stepWork)
		switch p := &pieces[i]; p.kind {
		case '*', '+', '-', '?':
			return s.repeat(p, pieces[i+1:], at)
		default:
			var ok bool
			if at, ok = s.step(p, at); !ok {
				return false
			}
		}
	}
	s.to = at
	return true
}

// step matches a piece that leaves no choice.
func (s *search) step(p *piece, at int) (next int, ok bool) {
	switch p.kind {
	case '(':
		s.captures[p.capture].from = at
	case ')':
		s.captures[p.capture].to = at
	case '$':
		return at, at == len(s.text)
	case 'f':
		return at, !p.class.has(s.byteAt(at-1)) && p.class.has(s.byteAt(at))
	case 'b':
		return s.balance(p, at)
	case '1':
		c := s.captures[p.capture]
		s.m.spend(c.to - c.from)
		return at + c.to - c.from, strings.HasPrefix(s.text[at:], s.text[c.from:c.to])
	default:
		return at + 1, s.fits(p, at)
	}
	return at, true
}

func (s *search) fits(p *piece, at int) bool { return at < len(s.text) && p.class.has(s.text[at]) }

func (s *search) byteAt(at int) byte {
	if at < 0 || at >= len(s.text) {
		return 0
	}
	return s.text[at]
}

func (s *search) balance(p *piece, at int) (next int, ok bool) {
	if at >= len(s.text) || s.text[at] != p.open {
		return at, false
	}
	depth := 1
	for next = at + 1; next < len(s.text) && depth > 0; next++ {
		switch s.text[next] {
		case p.close:
			depth--
		case p.open:
			depth++
		}
	}
	s.m.spend(2 * (next - at))
	return next, depth == 0
}

func (s *search) repeat(p *piece, rest []piece, at int) bool {
	if p.kind == '-' {
		for ; !s.match(rest, at); at++ {
			if !s.fits(p, at) {
				return false
			}
		}
		return true
	}
	end := at
	for s.fits(p, end) && (p.kind != '?' || end == at) {
		end++
	}
	s.m.spend(2 * (end - at))
	if p.kind == '+' {
		at++
	}
	for ; end >= at; end-- {
		if s.match(rest, end) {
			return true
		}
	}
	return false
}

// results returns the last match's captures, or the whole of it if the pattern has none.
func (s *search) results() []lua.LValue {
	s.m.spend(valueWork * (2 + len(s.captures)))
	if len(s.captures) == 0 {
		return []lua.LValue{lua.LString(s.text[s.from:s.to])}
	}
	all := make([]lua.LValue, len(s.captures))
	for i, c := range s.captures {
		if all[i] = lua.LNumber(c.from + 1); !c.place {
			all[i] = lua.LString(s.text[c.from:c.to])
		}
	}
	return all
}
