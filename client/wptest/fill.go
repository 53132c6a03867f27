package wptest

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
)

// option returns the argument that follows a name, or "".
func option(options []string, name string) string {
	for pair := range slices.Chunk(options, 2) {
		if len(pair) == 2 && pair[0] == name {
			return pair[1]
		}
	}
	return ""
}

// revisionIn returns the revision among options, or -1.
func revisionIn(options []string) int64 {
	revision, err := strconv.ParseInt(option(options, "REV"), 10, 64)
	if err != nil {
		return -1
	}
	return revision
}

// load gives every miss a ticket, which is the place of the write that it saw.
func (m *model) load(key, tokens string, options []string) ([]byte, error) {
	seen, err := m.pastOf(tokens)
	if err != nil {
		return nil, err
	}
	m.noteRead(seen, key)
	out := resp.AppendBulk(resp.AppendArray(nil, 3), m.tokenOf(seen))
	at, value := m.shown(key, seen)
	if value != nil && m.writes[at].kind != keycmd.String {
		return nil, keycmd.ErrWrongType
	}
	hint := value != nil && (m.writes[at].isHint() || m.writes[at].noRow && !slices.Contains(options, "ABSENT"))
	if value != nil && !hint && m.writes[at].isOf(option(options, "GROUP")) {
		if out = resp.AppendBulk(out, value); m.writes[at].noRow {
			return resp.AppendBulk(out, "ABSENT"), nil
		} else if m.writes[at].madeAt != 0 {
			return resp.AppendBulk(out, "WRITTEN"), nil
		}
		return resp.V2.AppendNull(out), nil
	}
	// Its row is newer than the absences that have followed that write.
	for _, i := range m.placesAfter(key, at) {
		if w := m.writes[i]; w.value != nil || w.madeAt != 0 {
			break
		}
		at = i
	}
	ticket := strconv.Itoa(at)
	if hint || slices.Contains(m.revisions(key, seen), -1) {
		ticket = "!" + ticket
	}
	return resp.AppendBulk(resp.V2.AppendNull(out), ticket), nil
}

// isHint reports whether SetRow made the write. A read-through call misses on it.
func (w write) isHint() bool { return w.madeAt != 0 && w.revision >= 0 }

// isOf reports whether a read with a generation takes the write. One that was set is in no group.
func (w write) isOf(generation string) bool {
	return bytes.HasPrefix(w.value, []byte(generation)) || w.madeAt != 0
}

// revisions returns those of a key's visible writes from the last minute.
func (m *model) revisions(key string, seen past) (revisions []int64) {
	for i, w := range m.writes {
		if w.key == key && (i < m.settled || seen.Bit(i) == 1) && w.at > m.now-time.Minute {
			revisions = append(revisions, w.revision)
		}
	}
	return revisions
}

// placesAfter returns the places of the writes of key that follow one.
func (m *model) placesAfter(key string, at int) (places []int) {
	for i, w := range m.writes {
		if i > at && w.key == key {
			places = append(places, i)
		}
	}
	return places
}

// fillAbsent cancels the fills that raced a miss, and loses to any other write that did.
func (m *model) fillAbsent(key, tokens, ticket string) ([]byte, error) {
	at, _ := strconv.Atoi(ticket)
	if slices.ContainsFunc(m.placesAfter(key, at), func(i int) bool { return m.writes[i].madeAt != 0 }) {
		return m.write(tokens)
	}
	return m.write(tokens, write{key: key, revision: -1})
}

func (m *model) fill(fill write, tokens, ticket string) ([]byte, error) {
	known := int64(-1)
	for _, w := range m.writes {
		if w.key == fill.key {
			known = max(known, w.revision)
		}
	}
	if fill.revision >= 0 && fill.revision < known {
		return nil, fmt.Errorf("STALE load the row again from the primary; known revision %d", known)
	}
	last := m.newest(fill.key, func(int) bool { return true })
	if ticket != strconv.Itoa(last) {
		if fill.noRow || last >= 0 && m.writes[last].noRow { // a row and an absence that race cancel each other
			return m.fillAbsent(fill.key, tokens, ticket)
		}
		return m.write(tokens)
	}
	fill.madeAt = 0
	return m.write(tokens, fill)
}
