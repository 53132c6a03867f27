package wire

import "testing"

func TestAnIdentityOfAnEarlierReleaseMayHaveHoles(t *testing.T) {
	var written codec
	written.identity(&Identity{Complete: true})
	for _, holes := range []bool{false, true} {
		if holes {
			written.buf[len(written.buf)-1] &= 1<<3 - 1 // those had three flags
		}
		var id Identity
		c := codec{buf: written.buf, reading: true}
		if c.identity(&id); !c.done() || !id.Complete || id.Holes != holes {
			t.Errorf("%x is read as %+v", written.buf, id)
		}
	}
}
