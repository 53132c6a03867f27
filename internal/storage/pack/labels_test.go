package pack

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestADictionaryHasNoTextOfItsValues(t *testing.T) {
	for _, form := range []string{
		`{"booking":%d,"passenger":"Quackenbush","passport":"C01X00T47","card":4000123412341234,"friends":["Quackenbush","Quackenbush"]}`,
		"{\n  \"booking\": %d,\n  \"passenger\": \"Quackenbush\",\n  \"C01X00T47\": {\"Quackenbush@example.com\": 4000123412341234}\n}",
		`{"booking":%d,"passenger":"a, \"Quackenbush\": b","note":"C01X00T47: seen"}`,
		`<booking number="%d" passport="C01X00T47"><passenger>Quackenbush</passenger><card>4000123412341234</card></booking>`,
		"%d,Quackenbush,C01X00T47,4000123412341234\n",
	} {
		value := func(n int) []byte { return []byte(strings.Repeat(fmt.Sprintf(form, n), 4)) }
		d := trainOn([][]byte{value(1), value(2), value(3), value(4), value(5), value(6)}, 0)
		if d == nil {
			continue
		}
		if strings.Contains(form, "passenger") != strings.Contains(string(d.content), "passenger") {
			t.Errorf("%s: a label is missing from %q", form, d.content)
		}
		for _, private := range []string{"Quack", "C01X", "40001"} {
			if strings.Contains(string(d.content), private) {
				t.Errorf("%s: the dictionary is %q", form, d.content)
			}
		}
	}
}

// It then leaves the journals with the last value that an earlier release packed.
func TestAReleasedDictionaryPacksNoMore(t *testing.T) {
	p := New(Config{})
	testutil.NoError(t, p.Learn(testutil.Must(os.ReadFile("testdata/dictionary"))))
	released := p.known.Load().inOrder[0].id
	if id := DictionaryOf(feed(p, order, 1000).Pack(order(1), 0)); id == released || id == 0 {
		t.Errorf("it packs with %x, and the released one is %x", id, released)
	}
}

func TestAScopesValueTakesNoCommonDictionary(t *testing.T) {
	p := trained(order)
	if common := p.Pack(order(1), 0); p.Suits(common, 2) || DictionaryOf(p.Pack(order(1), 2)) != 0 {
		t.Error("it does")
	}
}
