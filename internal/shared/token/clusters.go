package token

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// A task may use several clusters. Its text then joins a token of each, since the times
// of one cluster say nothing about another's.

// Among begins a text that may have tokens of other clusters. A server uses its own, or
// begins a session if there is none, and returns the others after the new token. Without
// it, another cluster's token is taken for a mistake.
const Among = New + "."

// MaxClusters is the most clusters that one task may use.
const MaxClusters = 4

// ErrTooManyClusters is an error from Set.Add.
var ErrTooManyClusters = fmt.Errorf("the joined tokens are from more than %d clusters", MaxClusters)

// Set merges tokens, keeping each cluster's apart. The zero Set is a new session.
type Set struct {
	first  Token
	others []Token
	// bypass and unanswered are those of the texts which name no cluster.
	bypass     Bypass
	unanswered Unanswered
	remnants   remnants
}

// Add merges t into the token of its cluster.
func (s *Set) Add(t *Token) error {
	if t.Cluster == 0 {
		s.bypass.merge(t.Bypass)
		s.unanswered.merge(t.Unanswered)
		return nil
	}
	if s.first.Cluster == 0 || t.Cluster == s.first.Cluster {
		s.remnants.merge(&s.first, t)
		return nil
	}
	at := slices.IndexFunc(s.others, func(o Token) bool { return o.Cluster == t.Cluster })
	switch {
	case at >= 0:
		s.remnants.merge(&s.others[at], t)
	case 1+len(s.others) == MaxClusters:
		return ErrTooManyClusters
	default:
		s.others = append(s.others, *t)
	}
	return nil
}

// Append appends the tokens' texts to dst, joined with dots.
func (s *Set) Append(dst []byte) []byte {
	s.shareBypass()
	rest := appendJoined(nil, s.remnants)
	if rest != nil && s.others == nil {
		s.first.makeRoom(len(rest))
	}
	return append(appendJoined(s.first.Append(dst), s.others), rest...)
}

// shareBypass gives every token the keys that any has bypassed, since a client that
// cannot reach its cluster cannot say which one they are of. So too for the unanswered writes of such a client.
func (s *Set) shareBypass() {
	keys := s.first.Bypass.Keys
	for i := range s.others {
		keys |= s.others[i].Bypass.Keys
	}
	give := func(t *Token) {
		t.Bypass.merge(s.bypass)
		t.Unanswered.merge(s.unanswered)
		t.Bypass.merge(Bypass{Keys: keys &^ t.Bypass.Keys})
	}
	give(&s.first)
	for i := range s.others {
		give(&s.others[i])
	}
}

func appendJoined(dst []byte, tokens []Token) []byte {
	for i := range tokens {
		dst = tokens[i].Append(append(dst, '.'))
	}
	return dst
}

// ParseFor is Parse for a server of a cluster. Others is the text to put after the token
// in its reply; see Among.
func ParseFor(cluster uint32, text []byte) (own Token, others []byte, err error) {
	text, among := bytes.CutPrefix(text, []byte(Among))
	own, err = Parse(text)
	if !among || err == nil && (own.Cluster == 0 || own.Cluster == cluster) {
		return own, nil, err
	}
	if bytes.Count(text, []byte{'.'}) >= MaxJoined {
		return Token{}, nil, ErrTooMany
	}
	all, err := parseSet(text)
	if err != nil {
		return Token{}, nil, err
	}
	return all.split(cluster)
}

func parseSet(text []byte) (all Set, _ error) {
	for part := range bytes.SplitSeq(text, []byte{'.'}) {
		t, err := Parse(part)
		if err == nil {
			err = all.Add(&t)
		}
		if err != nil {
			return Set{}, err
		}
	}
	return all, nil
}

func (s *Set) split(cluster uint32) (own Token, others []byte, err error) {
	s.shareBypass()
	own.Bypass.Keys, own.Unanswered = s.first.Bypass.Keys, s.unanswered
	all := append([]Token{s.first}, s.others...)
	if at := slices.IndexFunc(all, func(t Token) bool { return t.Cluster == cluster }); at >= 0 {
		own = all[at]
		all = slices.Delete(all, at, at+1)
	} else if len(all) == MaxClusters {
		return Token{}, nil, ErrTooManyClusters
	}
	unchecked := slices.DeleteFunc(s.remnants, func(t Token) bool { return t.Cluster == cluster })
	return own, appendJoined(appendJoined(nil, all), unchecked), nil
}

// ClusterOf returns the cluster that the first token in a text names, or zero. It checks nothing.
func ClusterOf[T string | []byte](text T) uint32 {
	var chars [8]byte
	var start [6]byte
	if copy(chars[:], text) < len(chars) {
		return 0
	}
	if _, err := encoding.Decode(start[:], chars[:]); err != nil {
		return 0
	}
	return binary.LittleEndian.Uint32(start[1:])
}
