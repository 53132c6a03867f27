package gateway

import (
	"errors"
	"reflect"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

// Reset clears a usual Op field by field, so a new field of its head must be added there.
func TestNothingOfAUsualOpOutlivesReset(t *testing.T) {
	op := &Op{Err: errors.New("refused"), Load: new(wire.LoadOptions), Keys: [][]byte{nil}, Results: []Result{{Found: true}}}
	op.Token.Now, op.short = 1, true
	fields := reflect.ValueOf(op).Elem()
	for field, value := range fields.Fields() {
		if field.Name == "progress" {
			break
		}
		switch {
		case field.Name == "Kind" || field.Name == "Plain" || field.Name == "Done" || field.Name == "Owner":
		case value.CanInt():
			value.SetInt(1)
		case value.CanUint():
			value.SetUint(1)
		case value.Kind() == reflect.Bool:
			value.SetBool(true)
		case value.IsZero():
			t.Fatalf("give %s a value above", field.Name)
		}
	}
	op.Reset()
	for field, value := range fields.Fields() {
		if empty := value.IsZero() || value.Kind() == reflect.Slice && value.Len() == 0; field.IsExported() && !empty {
			t.Errorf("%s is still %v", field.Name, value)
		}
	}
}
