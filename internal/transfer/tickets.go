package transfer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/token"
)

// lookup is a reply to WP.LOAD. It has a value, a ticket, or neither.
type lookup struct {
	token, value, ticket string
	found                bool
}

func loadCommand(key string, options ...string) []string {
	return append([]string{"WP.LOAD", key, "new"}, options...)
}

func (r *region) lookUp(ctx context.Context, commands [][]string) ([]lookup, error) {
	replies, err := r.doAll(ctx, commands)
	if err != nil {
		return nil, err
	}
	lookups := make([]lookup, len(replies))
	for i := range replies {
		if lookups[i].found = refusedAs(replies[i].Error(), "WRONGTYPE"); lookups[i].found {
			continue
		}
		fields, err := replies[i].ToArray()
		if err != nil || len(fields) != 3 {
			return nil, errors.Join(errors.New("the reply to WP.LOAD is malformed"), err)
		}
		found := &lookups[i]
		for j, text := range []*string{&found.token, &found.value, &found.ticket} {
			*text, _ = fields[j].ToString() // a nil is left empty
		}
		if found.found = !fields[1].IsNil(); found.found {
			found.ticket = ""
		}
	}
	return lookups, nil
}

// ofAnyAge is the option of a fill whose row was not read from the database after its miss.
const ofAnyAge = "OLD"

// fillCommand answers a miss with a row, which is stored behind its group's generation.
func (l *Loader) fillCommand(row *Row, generation string, miss *lookup, options ...string) []string {
	words := append(make([]string, 0, 10), "WP.FILL", row.Key, generation+string(row.Value), miss.token, miss.ticket)
	if row.Kind == Written {
		return l.withExpiry(append(words[:3], token.New, miss.ticket, "WRITTEN"), row)
	}
	if row.Kind == Disputed {
		words = append(words, "HINT")
	}
	return withRevision(l.withExpiry(append(words, options...), row), row)
}

// absenceCommand answers a miss with no row. That ends any fill, and no client's write.
func absenceCommand(key string, miss *lookup) []string {
	return []string{"WP.FILL", key, "", miss.token, miss.ticket, "ABSENT"}
}

func (l *Loader) withExpiry(words []string, row *Row) []string {
	if row.Expires.IsZero() {
		return withTTL(words, l.TTL)
	}
	return append(words, "PXAT", strconv.FormatInt(max(row.Expires.UnixMilli(), 1), 10))
}

func withTTL(words []string, ttl time.Duration) []string {
	if ttl == 0 {
		return words
	}
	return append(words, "PX", strconv.FormatInt(max(ttl.Milliseconds(), 1), 10))
}

func withRevision(words []string, row *Row) []string {
	if row.Revision == 0 {
		return words
	}
	return append(words, "REV", strconv.FormatInt(row.Revision, 10))
}

// store sends fills or writes, and counts those that are not stale as cached.
func (r *region) store(ctx context.Context, commands [][]string) (done Totals, err error) {
	replies, err := r.writeAll(ctx, commands)
	for i := range replies {
		if stale(replies[i].Error()) {
			done.Skipped++
		} else {
			done.Cached++
		}
	}
	return done, err
}

// generationOf returns the value of a group's key, as clients make it, and begins one if there is none.
// For rows that have been read already, it returns none unless the group is new: its rows are otherwise
// of an earlier generation, for all that anyone can tell.
func (l *Loader) generationOf(ctx context.Context, r *region, group string, onlyNew bool) (string, error) {
	if group == "" {
		return "", nil
	}
	l.groupsMu.Lock()
	defer l.groupsMu.Unlock()
	generation, known := l.generations[group]
	if known {
		return generation, nil
	}
	key := keyspace.GroupPrefix + group
	load := loadCommand(key)
	if onlyNew {
		load = append(load, "UNUSED")
	}
	lookups, err := r.lookUp(ctx, [][]string{load})
	if err != nil {
		return "", err
	}
	if found := lookups[0]; found.ticket != "" {
		generation = fmt.Sprintf("%d-%016x:", l.now().UnixMicro(), rand.Uint64())
		_, err = r.do(ctx, "WP.FILL", key, generation, found.token, found.ticket)
	} else if !onlyNew {
		generation = found.value
	}
	l.generations[group] = generation
	return generation, err
}
