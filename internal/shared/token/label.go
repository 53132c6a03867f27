package token

import "slices"

// A client may ask its database in place of a silent cache only if the session has no Values. So that it need not
// read a token's bytes, such a token can begin with the letter r. Any other may have Values.
//
// Earlier Go clients cannot merge those, so a server gives them only to connections that ask. Their format byte has
// labelFormat, and in its last two bits their place in labelledFormats. A bypass that has no time stays a text of its
// own beside them, where a client can see that too.
const labelFormat, labelMask = 0xac, 0xfc

var labelledFormats = [...]byte{format, restartFormat, bypassFormat | format, bypassFormat | restartFormat}

func (t *Token) showsLabel() bool { return t.Labelled && !t.Values }

func labelOf(kind byte) byte {
	return labelFormat | byte(slices.Index(labelledFormats[:], kind))
}
