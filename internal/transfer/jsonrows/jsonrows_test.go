package jsonrows

import (
	"fmt"
	"strings"
	"testing"
)

func TestEachLineIsARowOrANamedError(t *testing.T) {
	for input, want := range map[string]string{
		`{"key":"a","value":"x\ny"}`:                         "a=x\ny 0 ;",
		`{"key":"a","value":{"p": 1},"rev":7,"group":"BA"}`:  `a={"p": 1} 7 BA;`,
		"{\"key\":\"\",\"value\":399}\r\n\n{\"key\":\"b\"}":  `=399 0 ;line 3: a row needs`,
		"\uFEFF" + `{"key":"a","value":1}`:                   "a=1 0 ;",
		`{"key":"\ud83d\ude00","value":"\ufffd\\ud800"}`:     "\U0001F600=\uFFFD\\ud800 0 ;",
		`{"key":"a","value":"\ud800"}`:                       "line 1: a string is not valid",
		`{"key":"a","value":1,"group":"\uDC00"}`:             "line 1: a string is not valid",
		"{\"key\":\"a\",\"value\":\"\xe9\\n\"}":              "line 1: a string is not valid",
		"{\"key\":\"\xe9\",\"value\":\"\xfc\"}":              "\xe9=\xfc 0 ;",
		`{"key":7,"value":1}`:                                "line 1: json: cannot unmarshal",
		`{"key":"a","value":null}`:                           "line 1: a row needs",
		`{"key":"a","value":1,"grop":"BA"}`:                  `line 1: json: unknown field "grop"`,
		`{"key":"a","value":1}{"key":"b","value":1}`:         "line 1: more follows",
		`{"key":"a","value":1,"rev":1.5}`:                    "line 1: json: cannot unmarshal",
		`{"key":"a","val`:                                    "line 1: unexpected EOF",
		`{"key":"a","value":"` + strings.Repeat("x", 30<<20): "line 1: bufio.Scanner: token too long",
	} {
		var got strings.Builder
		for row, err := range Read(strings.NewReader(input)) {
			if err != nil {
				got.WriteString(err.Error())
			} else {
				fmt.Fprintf(&got, "%s=%s %d %s;", row.Key, row.Value, row.Revision, row.Group)
			}
		}
		if !strings.HasPrefix(got.String(), want) {
			t.Errorf("%.80q gave %q, want %q", input, &got, want)
		}
	}
}

func BenchmarkRead(b *testing.B) {
	line := `{"key":"fare:123456","value":"` + strings.Repeat("x", 100) + `","rev":123456}` + "\n"
	for _, err := range Read(strings.NewReader(strings.Repeat(line, b.N))) {
		if err != nil {
			b.Fatal(err)
		}
	}
}
