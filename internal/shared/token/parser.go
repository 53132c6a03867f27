package token

// Parser is ParseFor for one who has room for the token. The zero Parser is ready.
type Parser struct {
	// Labels is given to each token as Labelled.
	Labels bool
}

// Parse reads text into t, which is spoilt after an error.
func (p *Parser) Parse(cluster uint32, text []byte, t *Token) (others []byte, err error) {
	if *t = (Token{}); t.parseOne(text) != nil { // it refuses a text that joins several
		*t, others, err = ParseFor(cluster, text)
	}
	t.Labelled = p.Labels
	return others, err
}
