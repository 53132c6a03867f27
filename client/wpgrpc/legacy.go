package wpgrpc

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"

	"github.com/waypoint-cache/waypoint/client"
)

// legacy wraps a message of the first protobuf API, such as gogo's, which may have no room for
// unknown fields. Codecs for those let a message marshal itself, so this works on its bytes.
// Only the message's own methods can make them, since reflection panics on gogo's custom types.
type legacy struct {
	protoadapt.MessageV1
	own     marshaler
	encoded []byte          // of one that is sent
	session *client.Session // of one that is received
}

type marshaler interface {
	Marshal() ([]byte, error)
	Unmarshal([]byte) error
}

// generated is what a message has that was generated without a marshaler.
type generated interface {
	XXX_Size() int
	XXX_Marshal(into []byte, deterministic bool) ([]byte, error)
	XXX_Unmarshal([]byte) error
}

type byTable struct{ generated }

func (m byTable) Marshal() ([]byte, error) {
	return m.XXX_Marshal(make([]byte, 0, m.XXX_Size()), false)
}

func (m byTable) Unmarshal(fields []byte) error { return m.XXX_Unmarshal(fields) }

// asLegacy returns nil unless the message is of the first API alone, and marshals itself.
func asLegacy(message any) *legacy {
	first, ok := message.(protoadapt.MessageV1)
	if _, current := message.(proto.Message); current || !ok {
		return nil
	}
	switch own := message.(type) {
	case marshaler:
		return &legacy{MessageV1: first, own: own}
	case generated:
		return &legacy{MessageV1: first, own: byTable{own}}
	}
	return nil
}

// carry reports whether the message could be encoded, with the token.
func (m *legacy) carry(token string) bool {
	fields, err := m.own.Marshal()
	m.encoded = appendToken(slices.Clip(fields), token)
	return err == nil
}

func (m *legacy) Marshal() ([]byte, error) { return m.encoded, nil }

func (m *legacy) Unmarshal(fields []byte) error {
	others, err := withoutTokens(fields, m.session)
	if err != nil {
		return err
	}
	return m.own.Unmarshal(others)
}

// Codecs that pool their buffers ask for these.

func (m *legacy) Size() int { return len(m.encoded) }

func (m *legacy) MarshalTo(into []byte) (int, error) { return copy(into, m.encoded), nil }

func (m *legacy) MarshalToSizedBuffer(into []byte) (int, error) {
	return m.MarshalTo(into[len(into)-m.Size():])
}
