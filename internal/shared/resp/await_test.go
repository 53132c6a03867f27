package resp_test

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

func TestAwaitFindsAReplyWholeOnlyAtItsLastByte(t *testing.T) {
	for _, reply := range []string{
		"+OK\r\n", "-ERR no\r\n", ":7\r\n", "$-1\r\n", "$0\r\n\r\n", "$4\r\n\r\n\r\n\r\n", "*0\r\n", "*-1\r\n",
		"*3\r\n$1\r\nt\r\n$-1\r\n*2\r\n:1\r\n$5\r\n+OK\r\n\r\n",
	} {
		for n := 1; n <= len(reply); n++ {
			in := resp.NewReader(strings.NewReader(reply[:n]))
			if whole, err := in.Await(); err != nil || whole != (n == len(reply)) || in.Buffered() != n {
				t.Errorf("%q of %q: got %t, %v, and %d bytes are left", reply[:n], reply, whole, err, in.Buffered())
			}
		}
	}
}

func FuzzAWholeReplyNeedsNoMoreBytes(f *testing.F) {
	f.Add("*2\r\n$1\r\nt\r\n$-1\r\n")
	f.Add("*9223372036854775807\r\n*9223372036854775807\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		in := resp.NewReader(strings.NewReader(text))
		if whole, _ := in.Await(); whole {
			if _, err := in.Read(); err != nil && strings.Contains(err.Error(), "EOF") {
				t.Errorf("%q is not whole", text)
			}
		}
	})
}
