package keycmd

import (
	"bytes"
	"fmt"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// A script's PUBLISH only puts the message in the script's reply. The server that has asked for the
// script takes it out, and publishes it once the decision is in its session's past.

// Message is one for a channel.
type Message struct {
	keyspace.Channel
	Text []byte
}

// NewMessage checks the arguments of a PUBLISH or an SPUBLISH.
func NewMessage(name, channel, text []byte) (Message, error) {
	if len(text) > keyspace.MaxMessageBytes {
		return Message{}, fmt.Errorf("ERR the message is over the limit of %d bytes", keyspace.MaxMessageBytes)
	}
	return Message{keyspace.Channel{Name: string(channel), Sharded: is(name, "SPUBLISH")}, text}, CheckChannel(channel)
}

// CheckChannel refuses a name, or a pattern, that is too long.
func CheckChannel(name []byte) error {
	if len(name) > keyspace.MaxChannelBytes {
		return fmt.Errorf("ERR the channel's name is over the limit of %d bytes", keyspace.MaxChannelBytes)
	}
	return nil
}

// LetPublish changes a script from EncodeScript, unless it only reads, so that it may publish.
func LetPublish(script []byte) {
	if script[0] == codeScript {
		script[0] = codePublishingScript
	}
}

func (s *Script) publish(dst Reply, words [][]byte) (Reply, error) {
	switch {
	case len(words) != 3:
		return dst.Error("ERR Wrong number of args calling command from script"), nil
	case !s.publishes:
		return dst.Error("ERR only a script that EVAL or EVALSHA runs can publish"), nil
	}
	m, err := NewMessage(words[0], words[1], words[2])
	if err != nil {
		return dst.Error(err.Error()), nil
	}
	s.runner.messages = s.runner.messages.Message(m)
	return dst.Int(0), s.Spend(workPerCommand + len(words[1]) + len(m.Text))
}

// Message appends one, which a reply must follow.
func (r Reply) Message(m Message) Reply {
	return append(r, kindMessage).bool(m.Sharded).Bulk([]byte(m.Name)).Bulk(m.Text)
}

// TakeMessages returns those that scripts have put in a reply, and the reply without them.
func (r Reply) TakeMessages() (messages []Message, rest Reply) {
	if bytes.IndexByte(r, kindMessage) < 0 {
		return nil, r
	}
	from := r
	for at := r; len(at) > 0; {
		kind, _, _, next := at.next()
		if kind == kindMessage && len(next) > 0 {
			var fields [3]Reply
			for i := range fields {
				fields[i], next = next.Cut()
			}
			channel := keyspace.Channel{Name: string(fields[1].Value().Text), Sharded: fields[0].Value().Int != 0}
			messages = append(messages, Message{channel, fields[2].Value().Text})
			rest, from = append(rest, from[:len(from)-len(at)]...), next
		}
		at = next
	}
	if messages == nil {
		return nil, r
	}
	return messages, append(rest, from...)
}
