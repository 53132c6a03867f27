package token

import "bytes"

// Parser is ParseFor for one who often meets the same text twice in a row, as in the
// commands of one call. It serves one cluster. The zero Parser is ready.
type Parser struct {
	// Labels is given to each token as Labelled.
	Labels bool

	text []byte
	last Token
}

// Parse reads text into t, which is spoilt after an error.
func (p *Parser) Parse(cluster uint32, text []byte, t *Token) (others []byte, err error) {
	if len(text) > 0 && bytes.Equal(text, p.text) {
		*t = p.last
		t.Labelled = p.Labels
		return nil, nil
	}
	if *t = (Token{}); t.parseOne(text) != nil { // it refuses a text that joins several
		*t, others, err = ParseFor(cluster, text)
	}
	if t.Labelled = p.Labels; err == nil && others == nil && len(text) <= encoding.EncodedLen(maxBytes) {
		p.text, p.last = append(p.text[:0], text...), *t
	}
	return others, err
}
