package wpgrpc

import (
	"reflect"
	"slices"
)

// unknownFieldsOf returns where a message of the first protobuf API, such as gogo's, keeps the fields
// that it does not know, or nil if it has no room for them. No wrapper can stand in for such a
// message, since codecs and other interceptors go by its type.
func unknownFieldsOf(message any) *[]byte {
	value := reflect.ValueOf(message)
	if value.Kind() != reflect.Pointer || value.Elem().Kind() != reflect.Struct {
		return nil
	}
	field, ok := value.Elem().Type().FieldByName("XXX_unrecognized")
	if !ok || len(field.Index) > 1 {
		return nil
	}
	unknown, _ := reflect.TypeAssert[*[]byte](value.Elem().Field(field.Index[0]).Addr())
	return unknown
}

// legacyWithToken returns a shallow copy that has the token, or nil if there can be none.
func legacyWithToken(message any, token string) any {
	unknown := unknownFieldsOf(message)
	if unknown == nil {
		return nil
	}
	from := reflect.ValueOf(message).Elem()
	to := reflect.New(from.Type())
	for i := range from.NumField() {
		field := from.Type().Field(i)
		if !field.IsExported() {
			return nil
		}
		if field.Name != "XXX_sizecache" { // another stream's codec may be writing that
			to.Elem().Field(i).Set(from.Field(i))
		}
	}
	*unknownFieldsOf(to.Interface()) = appendToken(slices.Clip(*unknown), token)
	return to.Interface()
}
