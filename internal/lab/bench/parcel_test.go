package bench

import (
	"reflect"
	"testing"
	"time"
)

// fillIn gives every field of v a value that is not zero, so that one which walk forgets is missed.
func fillIn(v reflect.Value, n *int) {
	*n++
	switch {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(1_800_000_000, int64(*n))))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fillIn(v.Elem(), n)
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			fillIn(field, n)
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 3, 3))
		fallthrough
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			fillIn(v.Index(i), n)
		}
	case v.Kind() == reflect.String:
		v.SetString("text" + string(rune('a'+*n%26)))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(*n))
	default:
		v.SetUint(uint64(*n))
	}
}

func TestAHandoffLosesNoField(t *testing.T) {
	var sent handoff
	fillIn(reflect.ValueOf(&sent).Elem(), new(int))
	sent.Probe = ""
	packed, rest, whole := cutHandoff(sent.pack(nil))
	got := handoff{Trip: new(trip), Carried: new(carried)}
	if !whole || len(rest) > 0 || !got.unpack(packed) || !reflect.DeepEqual(got, sent) {
		t.Errorf("sent %+v with %+v, and got %+v with %+v", sent.Trip, sent.Carried, got.Trip, got.Carried)
	}
	for size := range len(packed) {
		if got.unpack(packed[:size]) {
			t.Errorf("%d bytes of %d passed for a handoff", size, len(packed))
		}
	}
}
