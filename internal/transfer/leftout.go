package transfer

import (
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
)

// LeftOutError ends a transfer that is whole but for keys that Waypoint cannot hold.
type LeftOutError struct {
	Keys  int
	First string
}

func (e *LeftOutError) Error() string {
	return fmt.Sprintf("%d keys were left out, such as %.100q, because Waypoint lacks their type or the TTLs of their fields, or their size or deadline is over the limits; all the others are done", e.Keys, e.First)
}

func (e *LeftOutError) add(key string) {
	e.Keys++
	if e.Keys == 1 || key < e.First {
		e.First = key
	}
}

// leftOutKeys are those that Waypoint could not hold, as they were when last read.
type leftOutKeys struct{ sync.Map }

func (s *leftOutKeys) has(key string) bool {
	_, has := s.Load(key)
	return has
}

// err returns a LeftOutError, or nil if there are none.
func (s *leftOutKeys) err() error {
	var e LeftOutError
	for key := range s.Range {
		e.add(key.(string))
	}
	if e.Keys == 0 {
		return nil
	}
	return &e
}

func fits(row *Row) bool {
	held := len(row.Value) <= keyspace.MaxValueBytes
	if row.Type != keycmd.String {
		held = keycmd.Holds(row.Type, row.Value)
	}
	return len(row.Key) <= keyspace.MaxKeyBytes && !keyspace.Reserved([]byte(row.Key)) &&
		held && !row.Expires.After(time.UnixMilli(keyspace.MaxDeadlineUnixMilli))
}

// thatFit yields the rows that Waypoint can hold, and then a LeftOutError if there were others.
func thatFit(rows iter.Seq2[Row, error]) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		var leftOut LeftOutError
		for row, err := range rows {
			if err == nil && !fits(&row) {
				leftOut.add(row.Key)
			} else if !yield(row, err) {
				return
			}
		}
		if leftOut.Keys > 0 {
			yield(Row{}, &leftOut)
		}
	}
}
