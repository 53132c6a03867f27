package wpgrpc

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/protoadapt"

	"github.com/waypoint-cache/waypoint/client"
)

// Messages of the first protobuf API, such as gogo's, may have no room for unknown fields. But
// every codec for them lets a message marshal itself, so these wrappers work on their bytes.

type legacySent struct {
	protoadapt.MessageV1
	token string
}

func (m *legacySent) Marshal() ([]byte, error) {
	fields, err := proto.Marshal(protoadapt.MessageV2Of(m.MessageV1))
	return appendToken(fields, m.token), err
}

type legacyReceived struct {
	protoadapt.MessageV1
	session *client.Session
}

func (m *legacyReceived) Unmarshal(fields []byte) error {
	others, err := withoutTokens(fields, m.session)
	if err != nil {
		return err
	}
	return proto.Unmarshal(others, protoadapt.MessageV2Of(m.MessageV1))
}

// asLegacy reports whether a message is of the first API alone.
func asLegacy(message any) (protoadapt.MessageV1, bool) {
	_, current := message.(proto.Message)
	legacy, ok := message.(protoadapt.MessageV1)
	return legacy, ok && !current
}
