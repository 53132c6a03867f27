package table

// Position returns where a key with this hash lies among the cursors of Scan.
func Position(hash uint64) uint64 { return uint64(tagOf(hash)) }

// FirstHash returns the lowest hash that lies at a cursor.
func FirstHash(cursor uint64) uint64 { return cursor << (64 - tagBits) }
