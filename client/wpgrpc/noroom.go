package wpgrpc

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/waypoint-cache/waypoint/client"
)

// Some messages, such as gogofaster's, have no room for unknown fields. Their token
// is added to their bytes and taken from those, where no other interceptor sees it.

// roomless is such a message.
type roomless interface {
	protoadapt.MessageV1
	Marshal() ([]byte, error)
}

func asRoomless(message any) (roomless, bool) {
	reply, ok := message.(roomless)
	return reply, ok && lacksRoom(message)
}

// lacksRoom asks for no Marshal, which a message that is only received may lack.
func lacksRoom(message any) bool {
	_, first := message.(protoadapt.MessageV1)
	return first && !hasRoom(message)
}

func hasRoom(message any) bool {
	_, current := message.(proto.Message)
	return current || unknownFieldsOf(message) != nil
}

// takesFromBytes leaves out the frames of a proxy that passes for protobuf, whose own caller takes their tokens.
func takesFromBytes(codecName string, message any) bool {
	if codecName == "" || codecName == "proto" {
		return lacksRoom(message)
	}
	return !hasRoom(message)
}

// encodedWithToken returns what to send in a reply's place. It returns nil if an interceptor
// would see that, since it may go by the reply's type, or if the codec does so.
func encodedWithToken(stream grpc.ServerStream, message any, token string) (standIn any) {
	reply, ok := asRoomless(message)
	if !ok || !isGRPCsOwn(stream) {
		return nil
	}
	defer func() { _ = recover() }() // a codec may assert the type
	fields, err := reply.Marshal()
	if err != nil || proto.Unmarshal(fields, new(emptypb.Empty)) != nil {
		return nil // no field can follow bytes that are no protocol buffer
	}
	with := &encoded{MessageV1: reply, fields: appendToken(slices.Clip(fields), token)}
	if new(grpc.PreparedMsg).Encode(stream, with) != nil || !with.taken {
		return nil
	}
	return with
}

func isGRPCsOwn(stream grpc.ServerStream) bool {
	return reflect.Indirect(reflect.ValueOf(stream)).Type().PkgPath() == reflect.TypeFor[grpc.Server]().PkgPath()
}

// encoded has the methods by which codecs let a message marshal itself.
type encoded struct {
	protoadapt.MessageV1
	fields []byte
	taken  bool
}

func (m *encoded) Size() int { return len(m.fields) }

func (m *encoded) Marshal() ([]byte, error) {
	m.taken = true
	return slices.Clone(m.fields), nil
}

func (m *encoded) MarshalTo(into []byte) (int, error) {
	m.taken = true
	return copy(into, m.fields), nil
}

func (m *encoded) MarshalToSizedBuffer(into []byte) (int, error) {
	return m.MarshalTo(into[len(into)-m.Size():])
}

// taker moves the tokens in the bytes of a stream's replies into its session.
type taker struct {
	session *client.Session
	awaited atomic.Bool // the codec has been wrapped, and no reply has yet come through it
}

var errCodecReplaced = fmt.Errorf("a later interceptor has replaced the codec that takes this reply's token; "+
	"chain it before DialOptions: %w", client.ErrNoToken)

// wrapCodec wraps the codec that a call would use, if its replies may be roomless.
// One that is forced may decode into any type.
func (t *taker) wrapCodec(opts []grpc.CallOption, method string) []grpc.CallOption {
	codec, name := forcedCodec(opts)
	if codec == nil && !repliesHaveRoom(method) {
		codec = registeredCodec(cmp.Or(name, "proto"))
	}
	t.awaited.Store(codec != nil)
	switch codec := codec.(type) {
	case encoding.Codec:
		return append(slices.Clip(opts), grpc.ForceCodec(takingCodec{codec, name, t}))
	case encoding.CodecV2:
		return append(slices.Clip(opts), grpc.ForceCodecV2(takingCodecV2{codec, name, t}))
	}
	return opts
}

// missed reports whether a reply that has just come may have had a token that nothing took.
func (t *taker) missed(stream grpc.ClientStream, message any) bool {
	if !t.awaited.Load() || !lacksRoom(message) {
		return false
	}
	header, _ := stream.Header()
	return !isJSON(header.Get("content-type"))
}

// take returns a reply's bytes without its tokens. It leaves it to the codec to judge those that are no fields.
func (t *taker) take(fields []byte) ([]byte, error) {
	others, err := withoutTokens(fields, t.session)
	if err != nil && !errors.Is(err, client.ErrBadToken) {
		return fields, nil
	}
	return others, err
}

func repliesHaveRoom(method string) bool {
	name := strings.ReplaceAll(strings.TrimPrefix(method, "/"), "/", ".")
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	described, ok := found.(protoreflect.MethodDescriptor)
	if !ok {
		return false
	}
	kind, err := protoregistry.GlobalTypes.FindMessageByName(described.Output().FullName())
	if err != nil {
		return false
	}
	_, lacks := asRoomless(protoadapt.MessageV1Of(kind.New().Interface()))
	return !lacks
}

// forcedCodec chooses as gRPC does, and returns nil if no option forces a codec.
// The name is what the content type would have.
func forcedCodec(opts []grpc.CallOption) (codec any, name string) {
	var subtype string
	for _, opt := range opts {
		switch opt := opt.(type) {
		case grpc.ForceCodecCallOption:
			codec = opt.Codec
		case grpc.ForceCodecV2CallOption:
			codec = opt.CodecV2
		case grpc.CustomCodecCallOption:
			codec = unnamed{opt.Codec}
		case grpc.ContentSubtypeCallOption:
			subtype = opt.ContentSubtype
		}
	}
	name = subtype
	if named, ok := codec.(interface{ Name() string }); ok && name == "" {
		name = strings.ToLower(named.Name())
	}
	return codec, name
}

func registeredCodec(name string) any {
	if codec := encoding.GetCodec(name); codec != nil {
		return codec
	}
	return encoding.GetCodecV2(name)
}

type unnamed struct {
	grpc.Codec
}

func (unnamed) Name() string { return "" }

type takingCodec struct {
	encoding.Codec
	name  string
	taker *taker
}

func (c takingCodec) Name() string { return c.name }

func (c takingCodec) Unmarshal(fields []byte, message any) error {
	c.taker.awaited.Store(false)
	if takesFromBytes(c.name, message) {
		others, err := c.taker.take(fields)
		if err != nil {
			return err
		}
		fields = others
	}
	return c.Codec.Unmarshal(fields, message)
}

type takingCodecV2 struct {
	encoding.CodecV2
	name  string
	taker *taker
}

func (c takingCodecV2) Name() string { return c.name }

func (c takingCodecV2) Unmarshal(fields mem.BufferSlice, message any) error {
	c.taker.awaited.Store(false)
	if takesFromBytes(c.name, message) {
		others, err := c.taker.take(fields.Materialize())
		if err != nil {
			return err
		}
		fields = mem.BufferSlice{mem.SliceBuffer(others)}
	}
	return c.CodecV2.Unmarshal(fields, message)
}
