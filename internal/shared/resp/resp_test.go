package resp

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
)

var commands = map[string]string{
	"*2\r\n$3\r\nGET\r\n$0\r\n\r\n":         `["GET" ""]`,
	"*1\r\n$4\r\na\r\nb\r\n":                `["a\r\nb"]`,
	"*0\r\n":                                `[]`,
	"\r\n":                                  `[]`,
	"  GET \t fare\n":                       `["GET" "fare"]`,
	`SET "a b\x41\n" 'it\'s\n' ""` + "\r\n": `["SET" "a bA\n" "it's\\n" ""]`,
}

func TestParseCommandWaitsForTheLastByte(t *testing.T) {
	for in, want := range commands {
		for cut := range len(in) {
			if _, n, err := ParseCommand([]byte(in[:cut]), nil); n != 0 || err != nil {
				t.Errorf("%q: n = %d, err = %v", in[:cut], n, err)
			}
		}
		args, n, err := ParseCommand([]byte(in+"PING\r\n"), nil)
		if got := fmt.Sprintf("%q", args); got != want || n != len(in) || err != nil {
			t.Errorf("%q: got %s, %d, %v", in, got, n, err)
		}
	}
}

func TestACommandLacksTheRestOfItsArgument(t *testing.T) {
	for in, want := range map[string]int{"": 1, "GET k": 1, "*2": 1, "*2\r\n$3\r\nG": 4, "*2\r\n$3\r\nGET\r\n": 1, "*2\r\n$3\r\nGET\r\n$10": 1, "*2\r\n$3\r\nGET\r\n$10\r\n": 12} {
		if got := Lacks([]byte(in)); got != want {
			t.Errorf("%q lacks %d bytes; want %d", in, got, want)
		}
	}
}

func TestParseCommandNamesTheFault(t *testing.T) {
	full := string(AppendBulk(nil, make([]byte, MaxBulkBytes)))
	for _, c := range [][2]string{
		{"*x", "invalid multibulk length"},
		{"*-1\r\n", "invalid multibulk length"},
		{"*99999999999999999999", "invalid multibulk length"},
		{"*21000\r\n", "21000 arguments"},
		{"*1\r\n:1\r\n", "expected '$'"},
		{"*1\r\n$\r\n", "invalid bulk length"},
		{"*1\r\n$4194305\r\n", "4194305 bytes is too large"},
		{"*1\r\n$1\r\nabc", "longer than its stated"},
		{"*9\r\n" + strings.Repeat(full, 7) + "$4194304\r\n", "the command is over"},
		{"GET \"a\r\n", "unbalanced"},
		{"POST / HTTP/1.1\r\n", "not HTTP"},
		{strings.Repeat("a", MaxInlineBytes), "inline command is over"},
	} {
		_, _, err := ParseCommand([]byte(c[0]), nil)
		if _, ok := errors.AsType[ProtocolError](err); !ok || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%.30q: got %v, want %q", c[0], err, c[1])
		}
	}
}

func TestParseCommandDoesNotAllocate(t *testing.T) {
	buf, args := AppendCommand(nil, "WP.GET", "fare", "new"), make([][]byte, 0, 4)
	if n := testing.AllocsPerRun(10, func() { _, _, _ = ParseCommand(buf, args) }); n != 0 {
		t.Fatalf("%v allocations", n)
	}
}

func TestRepliesReadBack(t *testing.T) {
	big := bytes.Repeat([]byte("x"), readerBufferBytes)
	for version, kinds := range map[Version][3]Kind{V2: {Array, Array, Bulk}, V3: {Map, Set, Verbatim}} {
		b := version.AppendMap(nil, 3)
		b = AppendError(AppendOK(b), "ERR a\r\n+b")
		b = AppendBulk(AppendInt(b, -7), big)
		b = version.AppendVerbatim(version.AppendNull(version.AppendSet(b, 1)), "hi")
		want := Value{Kind: kinds[0], Elems: []Value{
			{Kind: Simple, Text: []byte("OK")}, {Kind: Error, Text: []byte("ERR a  +b")},
			{Kind: Int, Int: -7}, {Kind: Bulk, Text: big},
			{Kind: kinds[1], Elems: []Value{{Kind: Null}}}, {Kind: kinds[2], Text: []byte("hi")},
		}}
		got, err := NewReader(iotest.OneByteReader(bytes.NewReader(b))).Read()
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("RESP%d: got %.200v, %v", version, fmt.Sprint(got), err)
		}
	}
}

func FuzzParseCommand(f *testing.F) {
	for in := range commands {
		f.Add([]byte(in))
	}
	f.Fuzz(func(t *testing.T, in []byte) {
		args, n, err := ParseCommand(in, nil)
		if err != nil || n == 0 {
			return
		}
		if _, m, err := ParseCommand(in[:n-1], nil); m != 0 || err != nil {
			t.Fatalf("without its last byte: %d, %v", m, err)
		}
		again, _, err := ParseCommand(AppendCommand(nil, args...), nil)
		if err != nil || !slices.EqualFunc(args, again, bytes.Equal) {
			t.Fatalf("%q came back as %q, %v", args, again, err)
		}
	})
}

func FuzzReader(f *testing.F) {
	f.Add([]byte("*3\r\n$1\r\na\r\n$-1\r\n%1\r\n:1\r\n=5\r\ntxt:a\r\n"))
	f.Fuzz(func(t *testing.T, in []byte) {
		whole, err1 := NewReader(bytes.NewReader(in)).Read()
		split, err2 := NewReader(iotest.OneByteReader(bytes.NewReader(in))).Read()
		if (err1 == nil) != (err2 == nil) || !reflect.DeepEqual(whole, split) {
			t.Fatalf("whole: %v, %v; byte by byte: %v, %v", whole, err1, split, err2)
		}
	})
}

func FuzzParseInt(f *testing.F) {
	for _, s := range []string{"0", "-0", "01", "+1", "-", "9223372036854775808", "-9223372036854775808"} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		want, err := strconv.ParseInt(s, 10, 64)
		valid := err == nil && strconv.FormatInt(want, 10) == s
		if got, ok := ParseInt([]byte(s)); ok != valid || ok && got != want {
			t.Fatalf("got %d, %v", got, ok)
		}
	})
}

func BenchmarkParseCommand(b *testing.B) {
	buf, args := AppendCommand(nil, "WP.GET", "fare:LHR-JFK:2027-03-01", strings.Repeat("t", 60)), make([][]byte, 0, 4)
	for b.Loop() {
		_, _, _ = ParseCommand(buf, args)
	}
}
