package pack

import (
	"bytes"
	"fmt"
	"testing"
)

// This is expected to fail, for the known issue of deleted data in dictionaries. Nothing ever removes one.
func TestADictionaryHasNoDataThatNamesAField(t *testing.T) {
	var samples [][]byte
	for n := range 6 {
		samples = append(samples, bytes.Repeat(fmt.Appendf(nil, `{"booking":%d,"seats":{"Quackenbush":"12A"}}`, n), 4))
	}
	if d := trainOn(samples, 0); d == nil || !bytes.Contains(d.content, []byte("Quackenbush")) {
		t.Error("this passes now, so make it an ordinary test")
	}
}
