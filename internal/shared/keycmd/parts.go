package keycmd

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// A collection of over MaxValueBytes is exported and imported in parts, each in the stored form of a small one.
// An import stages them under a reserved key, where nobody sees them, and then gives the whole to its own.

const (
	// partEntries is few enough for a part to be added in some milliseconds.
	partEntries = 512
	// stagedFor is how long staged parts wait for the next.
	stagedFor = 2 * 60 * stamp.Second
)

var errNotStaged = errors.New("ERR the staged parts do not add up to that number of entries; they repeat one, or have expired. Stage them again")

// part is WP.PART cursor. It replies with the collection's head, the next cursor, which is zero at the end, and a part.
// A value in one piece has a null head, and is its own part.
func (r *Runner) part(args [][]byte) error {
	cursor, ok := resp.ParseInt(args[0])
	if !ok || cursor < 0 {
		return errCursor
	}
	if !r.state.Paged() {
		r.out = r.out.Array(3).Null().Int(0).bulkOrNull(r.state.Value, r.state.Found)
		return nil
	}
	var c collection
	var next uint64
	p := r.open(r.state.Type, 0).(*paged)
	if p.kind() != List {
		c, next = p.scan(uint64(cursor), maxEntries, stepBytes)
	} else if c, _ = p.gather(int(min(cursor, maxEntries)), p.size(), stepBytes); cursor+int64(c.n) < int64(p.size()) {
		next = uint64(cursor) + uint64(c.n)
	}
	r.out = r.out.Array(3).Bulk(p.appendTo(nil)).Int(int64(next)).Bulk(c.stored())
	return nil
}

func (c collection) stored() []byte {
	return append(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+len(c.body)), uint64(c.n)), c.body...)
}

// Assemble returns the stored form that has the entries of some parts. They may repeat some, if the collection changed between them.
func Assemble(t Type, parts [][]byte) []byte {
	var entries []*entry
	met := map[string]bool{}
	for _, part := range parts {
		for name, value := range collectionOf(t, part).all {
			if t == List || !met[string(name)] {
				entries = append(entries, &entry{name: name, value: value})
			}
			if t != List {
				met[string(name)] = true
			}
		}
	}
	if t == SortedSet {
		slices.SortFunc(entries, func(a, b *entry) int { return a.compare(b.name, b.value) })
	}
	return collect(t, entries...).stored()
}

// Parts yields those of a stored form, each with the number of entries up to its end. They are in an order that fills pages one by one.
func Parts(t Type, value []byte) iter.Seq2[[]byte, int] {
	return func(yield func([]byte, int) bool) {
		c := collectionOf(t, value)
		if t == Hash || t == Set {
			c = sortedByHash(c)
		}
		for entries, at := 0, 0; at < len(c.body); {
			part, first := collection{of: t}, at
			for part.n < partEntries && at < len(c.body) {
				_, _, next := c.entryAt(at)
				if part.n > 0 && next-first > stepBytes {
					break
				}
				part.n, at = part.n+1, next
			}
			if part.body, entries = c.body[first:at], entries+part.n; !yield(part.stored(), entries) {
				return
			}
		}
	}
}

// Holds reports whether a collection in its stored form, and each of its entries, is within the limits.
func Holds(t Type, value []byte) bool {
	c := collectionOf(t, value)
	for at := 0; len(value) > MaxValueBytes && at < len(c.body); {
		_, _, next := c.entryAt(at)
		if next-at >= MaxValueBytes {
			return false
		}
		at = next
	}
	return len(value)+binary.MaxVarintLen32 <= MaxCollectionBytes
}

// Stages reports whether an encoded command is a PUT with STAGE, which leaves its own key alone.
func Stages(command []byte) bool {
	if len(command) == 0 || command[0] != putCode() {
		return false
	}
	_, args := decode(command, nil)
	return len(args) > 2 && is(args[2], "STAGE")
}

// turnToStage turns to the parts that are staged for the key at hand under a name. It returns the number that follows that name.
func (r *Runner) turnToStage(args [][]byte) (entries int, err error) {
	if len(args) < 2 {
		return 0, ErrSyntax
	}
	n, ok := resp.ParseInt(args[1])
	if !ok || n <= 0 || n > maxEntries {
		return 0, ErrNotInteger
	}
	key := keyspace.StageKey(xxhash.Sum64(r.effects[r.at].Key), xxhash.Sum64(args[0]))
	if i := slices.IndexFunc(r.effects, func(e Effect) bool { return string(e.Key) == string(key) }); i < 0 {
		r.broken = r.fetchAny(key)
	}
	r.turnTo(key)
	return int(n), r.broken
}

// stage is PUT type part STAGE name entries. The number is that of all parts so far, so a part may be sent again.
func (r *Runner) stage(t Type, part collection, args [][]byte) error {
	if len(args) != 2 || t == String {
		return ErrSyntax
	}
	defer r.turnTo(r.effects[r.at].Key)
	entries, err := r.turnToStage(args)
	switch had := r.state.entries(); {
	case err != nil:
		return err
	case had > 0 && r.state.Type != t, had != entries && had+part.n != entries:
		return errNotStaged
	case had == entries:
	case t == List:
		r.open(t, 0).splice(had, had, part)
	default:
		var names [][]byte
		for name, value := range part.all {
			names = append(names, name, value)
		}
		staged := r.open(t, 0)
		added := staged.lookUp(names, 2)
		for i, e := range added {
			e.put(names[2*i+1])
		}
		staged.save(added...)
	}
	if r.state.entries() != entries {
		r.breakWith(errNotStaged)
	}
	r.retime(Lifetime{TTL: stagedFor})
	return r.replyOK()
}

// putStaged is PUT type "" STAGED name entries [option ...].
func (r *Runner) putStaged(t Type, args [][]byte) error {
	own := r.effects[r.at].Key
	entries, err := r.turnToStage(args)
	if err != nil {
		return err
	}
	stage, staged := r.effects[r.at].Key, r.state
	if r.turnTo(own); staged.Type != t || staged.entries() != entries {
		return errNotStaged
	}
	if err := r.setAs(t, append([][]byte{staged.Value}, args[2:]...)); err != nil {
		return err
	}
	if r.turnTo(stage) {
		r.remove()
	}
	r.turnTo(own)
	return nil
}
