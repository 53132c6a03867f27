package token

import "bytes"

// Dropped returns the tokens in text that their merge no longer speaks for. It keeps times
// apart across one restart, so only these can show that they are of a history which an
// earlier restart lost. Whoever takes the merge must check them too.
func (t *Token) Dropped(text []byte) (parts []Token) {
	if t.Previous == 0 || bytes.IndexByte(text, '.') < 0 {
		return nil
	}
	for one := range bytes.SplitSeq(text, []byte{'.'}) {
		var part Token
		if part.parseOne(one) != nil || part.Cluster != t.Cluster {
			continue
		}
		if part.Restart < t.Previous || part.Previous < t.Previous && part.Before.Max() != 0 {
			parts = append(parts, part)
		}
	}
	return parts
}
