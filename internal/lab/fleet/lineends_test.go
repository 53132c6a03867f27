package fleet

import (
	"fmt"
	"testing"
)

func TestHostsWithAnyLineEnds(t *testing.T) {
	for _, text := range []string{
		"# hosts\na east\nb west 2\n", "# hosts\ra east\rb west 2\r", "\uFEFF# hosts\r\na\u00a0east\r\nb west 2",
		"\xff\xfea\x00 \x00e\x00a\x00s\x00t\x00\r\x00b\x00 \x00w\x00e\x00s\x00t\x00 \x002\x00",
	} {
		if hosts, err := ParseHosts(text, 1); fmt.Sprint(hosts) != "[{a east 1} {b west 2}]" {
			t.Errorf("%q gave %v, %v", text, hosts, err)
		}
	}
}
