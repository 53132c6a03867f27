package mvcc

// RangeByRank is table.Table's, for the settled records.
func (s *Store) RangeByRank(district, from uint64, visit func(key []byte)) (end uint64) {
	return s.settled.RangeByRank(district, from, visit)
}
