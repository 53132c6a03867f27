package server

import (
	"testing"
	"testing/synctest"
	"time"
)

// The other region could see the value expire before it had the extension.
func TestAnExtensionInAValuesLastMomentsAnswersOnceTheValueIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ttl, left = time.Second, 30 * time.Millisecond
		c := startVirtual(t)
		near, far := c.connect(0), c.connect(1)
		for name, extension := range map[string][][]string{
			"alone":            {{"EXPIRE", "lasting", "60"}, {"EXPIRE", "ending", "60"}},
			"in a transaction": {{"MULTI"}, {"EXPIRE", "lasting", "60"}, {"PERSIST", "ending"}, {"EXEC"}},
		} {
			deadline := time.Now().Add(ttl)
			exchange(t, near, []string{"SET", "ending", "ada", "EX", "1"}, []string{"SET", "lasting", "bob", "EX", "2"})
			time.Sleep(time.Until(deadline) - left)
			replies := exchange(t, near, extension...)
			if len(replies) > 2 {
				replies = replies[len(replies)-1].Elems
			}
			if len(replies) != 2 || replies[0].Int != 1 || replies[1].Int != 0 || replies[1].Err() != nil {
				t.Fatalf("%s, the extensions gave %+v", name, replies)
			}
			if exchange(t, near, []string{"EXISTS", "ending"})[0].Int != 0 {
				t.Errorf("%s, the value outlived the reply which said that it was gone", name)
			}
			time.Sleep(2 * ttl)
			if got := exchange(t, far, []string{"EXISTS", "ending"}, []string{"EXISTS", "lasting"}); got[0].Int != 0 || got[1].Int != 1 {
				t.Errorf("%s, the other region has %+v", name, got)
			}
		}
	})
}
