package keyspace

import "encoding/binary"

// A large collection's key holds only its head, and its entries lie in pages, under reserved keys of
// the same shard. This is all that a store must know of the two; package keycmd has their contents.

// PageName names one page of one collection. No name is used twice.
type PageName struct{ Collection, Number uint64 }

const (
	pagePrefix = ReservedPrefix + "g"
	// A page's key has a fixed size, which is not that of a commit record's.
	pageKeyBytes = len(pagePrefix) + 8 + 6

	// HeadPrefixBytes is the size of what AppendHead appends.
	HeadPrefixBytes = 1 + 8
)

// AppendKey appends the page's key.
func (p PageName) AppendKey(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, pagePrefix...), p.Collection)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(dst, uint16(p.Number>>32)), uint32(p.Number))
}

// PageOf reverses AppendKey.
func PageOf(key []byte) (_ PageName, isPage bool) {
	if len(key) != pageKeyBytes || string(key[:len(pagePrefix)]) != pagePrefix {
		return PageName{}, false
	}
	name := key[len(pagePrefix):]
	return PageName{binary.BigEndian.Uint64(name), binary.BigEndian.Uint64(name[6:]) & (1<<48 - 1)}, true
}

// AppendHead begins a head. Any other collection begins with its number of entries, which is never zero.
func AppendHead(dst []byte, collection uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, 0), collection)
}

// HeadOf reverses AppendHead, for a value that is not a string.
func HeadOf(value []byte) (collection uint64, isHead bool) {
	if len(value) < HeadPrefixBytes || value[0] != 0 {
		return 0, false
	}
	return binary.BigEndian.Uint64(value[1:]), true
}

// StageKey returns that of a large collection which is being imported, given hashes of its key and of a name for the attempt.
func StageKey(key, name uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(ReservedPrefix+"s"), key), name)
}
