package keyspace

import "fmt"

// A channel's message is the value of a key that is written once, and soon expires. So it
// follows its publisher's past to every region by the ordinary rules. The key is
//
//	MessagePrefix, the channel, a zero, a hash tag for the channel, 's' if it is sharded or else 'p', an ID
//
// Scopes and grants go by the channel. Listings, counts, homes and eviction pass such keys over.

// MessagePrefix begins those keys. Its colon makes them one prefix to package mixed.
const MessagePrefix = "\x00\xffwaypoint:"

const (
	// MaxChannelBytes limits a channel's name.
	MaxChannelBytes = 1024
	// MaxMessageBytes limits what is published there.
	MaxMessageBytes = 1 << 20

	tagBytes    = len("\x00{0000}")
	suffixBytes = tagBytes + len("p") + 2*idDigits
	idDigits    = 16
)

// IsMessage reports whether a key is a message's.
func IsMessage[T string | []byte](key T) bool {
	return len(key) >= len(MessagePrefix) && key[0] == 0 && string(key[:len(MessagePrefix)]) == MessagePrefix
}

// Subject returns what scopes and grants go by: the key itself, or the rest of a message's from its channel on.
func Subject[T string | []byte](key T) T {
	if IsMessage(key) {
		return key[len(MessagePrefix):]
	}
	return key
}

// Channel is where messages go. A sharded one has nothing to do with a plain one of its name.
type Channel struct {
	Name    string
	Sharded bool
}

// Prefix returns the start of the channel's keys. They are all in its shard, unless it has no Tag.
func (c Channel) Prefix() string {
	kind := 'p'
	if c.Sharded {
		kind = 's'
	}
	return fmt.Sprintf("%s%s\x00{%04x}%c", MessagePrefix, c.Name, crc16([]byte(c.Name)), kind)
}

// Key returns that of a message. A publisher's keys of one channel are in the order of their numbers.
func (c Channel) Key(publisher, number uint64) []byte {
	return fmt.Appendf([]byte(c.Prefix()), "%016x%016x", publisher, number)
}

// ParseMessageKey reverses Key.
func ParseMessageKey(key string) (c Channel, publisher, number string, ok bool) {
	end := len(key) - suffixBytes
	if !IsMessage(key) || end < len(MessagePrefix) || key[end] != 0 {
		return Channel{}, "", "", false
	}
	id := key[len(key)-2*idDigits:]
	return Channel{key[len(MessagePrefix):end], key[end+tagBytes] == 's'}, id[:idDigits], id[idDigits:], true
}
