package wpgrpc

import (
	"reflect"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

func isProtobuf(contentTypes []string) bool {
	return slices.Contains(contentTypes, "application/grpc") || slices.Contains(contentTypes, "application/grpc+proto")
}

func isJSON(contentTypes []string) bool {
	return slices.ContainsFunc(contentTypes, func(name string) bool { return strings.Contains(name, "json") })
}

// sendsUnknownFields tries whether a stream's codec, which a server cannot ask for, sends those of
// such a reply. An empty one is tried first, since a codec may put a map's entries in any order.
func sendsUnknownFields(stream grpc.ServerStream, reply any) (sends bool) {
	defer func() { _ = recover() }() // a codec may count on a field
	for _, sample := range []any{emptyLike(reply), reply} {
		var plain, again, marked grpc.PreparedMsg
		if plain.Encode(stream, sample) == nil {
			return again.Encode(stream, sample) == nil && marked.Encode(stream, withToken(sample, "new")) == nil &&
				reflect.DeepEqual(plain, again) && !reflect.DeepEqual(plain, marked)
		}
	}
	return false
}

func emptyLike(message any) any {
	if message, ok := message.(proto.Message); ok {
		return message.ProtoReflect().New().Interface()
	}
	return reflect.New(reflect.TypeOf(message).Elem()).Interface()
}
