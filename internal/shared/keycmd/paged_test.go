package keycmd

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// largeKey is one key with the pages of its shard.
type largeKey struct {
	Runner
	state  State
	pages  map[keyspace.PageName][]byte
	names  uint64
	lostAt stamp.Time
}

func newLargeKey(sizes Sizes) *largeKey {
	return &largeKey{Runner: Runner{Sizes: sizes}, pages: map[keyspace.PageName][]byte{}}
}

func (k *largeKey) page(name keyspace.PageName) []byte { return k.pages[name] }

func (k *largeKey) do(words ...string) resp.Value {
	call := Call{Key: []byte("k"), Command: Command(words...), Now: 1, LostAt: k.lostAt, Page: k.page, NewCollection: func() uint64 { k.names++; return k.names }}
	reply, next, _ := k.Run(nil, call, k.state)
	for _, page := range k.Pages() {
		if k.pages[page.Name] = page.Bytes; page.Bytes == nil {
			delete(k.pages, page.Name)
		}
	}
	k.state = next
	return reply.Value()
}

// doByExcerpt runs a command that only reads, as a node with no replica does.
func (k *largeKey) doByExcerpt(t *testing.T, words ...string) resp.Value {
	key, command, state := []byte("k"), Command(words...), k.state
	values, whole := k.Excerpts(AppendTrial(nil, key, command), [][]byte{key}, []State{state}, 1, k.page)
	if !whole {
		t.Fatalf("the trial of %.80q lacked a page", words)
	}
	state.Value = values[0]
	reply, _, _ := k.Run(nil, Call{Key: key, Command: command, Now: 1}, state)
	return reply.Value()
}

// check requires that the head leads to each of its collection's pages once, and that all counts and keys are right.
func (k *largeKey) check(t *testing.T) {
	t.Helper()
	if !k.state.Paged() {
		return
	}
	h, _ := readHead(k.state.Value)
	r := Runner{call: Call{Page: k.page}}
	p, met := r.pagedBy(k.state.Type, h), map[uint64]bool{}
	var visit func(tr *tree, n node, least, beyond []byte) (entries, size int)
	visit = func(tr *tree, n node, least, beyond []byte) (entries, size int) {
		if r.pager.reads = 0; r.broken != nil || met[n.number] {
			t.Fatalf("page %d is torn or linked twice: %v", n.number, r.broken)
		}
		if met[n.number] = true; n.level == 0 {
			for name, value := range n.all {
				if key := tr.keyOf(name, value); tr.order != byPlace && (bytes.Compare(key, least) < 0 || beyond != nil && bytes.Compare(key, beyond) >= 0) {
					t.Fatalf("%q lies in the wrong page", name)
				}
			}
			return n.n, len(n.body)
		}
		for l := n.linkAt(0); l.from < len(n.body); l = n.linkAt(l.to) {
			low, high := l.least, beyond
			if l.from == 0 {
				low = least
			}
			if l.to < len(n.body) {
				high = n.linkAt(l.to).least
			}
			below, belowSize := visit(tr, tr.load(l.child, n.level-1), low, high)
			if entries, size = entries+below, size+belowSize; tr.order != byHash && below != l.count {
				t.Fatalf("a link counts %d entries of %d", l.count, below)
			}
		}
		return entries, size
	}
	for _, tr := range []*tree{&p.named, &p.ranked} {
		if *tr.root == 0 {
			continue
		}
		if entries, size := visit(tr, tr.load(*tr.root, anyLevel), nil, nil); entries != p.size() || size != int(h.bytes) {
			t.Fatalf("the head has %d entries of %d bytes, and a tree %d of %d", h.entries, h.bytes, entries, size)
		}
	}
	maps.DeleteFunc(k.pages, func(name keyspace.PageName, _ []byte) bool { return name.Collection != h.id })
	if len(met) != len(k.pages) {
		t.Fatalf("the head leads to %d of its %d pages", len(met), len(k.pages))
	}
}

var pagedShapes = []string{
	"HSET +w,w; HSET +w,w; HSETNX w w; HINCRBY w 1; HDEL +w; HGET w; HMGET +w; HLEN; HGETALL; HEXISTS w",
	"SADD +w; SADD +w; SREM +w; SMISMEMBER +w; SCARD; SMEMBERS",
	`ZADD +s,w; ZADD +s,w; ZADD GT CH +s,w; ZINCRBY s w; ZREM +w; ZRANK w; ZREVRANK w; ZCOUNT s s; ZRANGE i i WITHSCORES; ZREVRANGE i i; ZCARD
	; ZRANGEBYSCORE s s LIMIT i i; ZREVRANGEBYSCORE s s LIMIT i i; ZPOPMIN n; ZPOPMAX n; ZMSCORE +w; ?ZREMRANGEBYRANK i i; ?ZREMRANGEBYSCORE s s`,
	"LPUSH +w; RPUSH +w; RPUSH +w; LPOP n; RPOP n; LINDEX i; LRANGE i i; LSET i w; LREM i w; LREM -1 w; LREM 0 w; LLEN; ?LTRIM i i",
}

// drawCommand fills in a shape. One that begins with "?" is rare, and a word after "+" is repeated.
func drawCommand(random *rand.Rand, shapes string, names int) (words []string) {
	all := strings.Split(shapes, ";")
	shape := strings.Fields(all[random.IntN(len(all))])
	if name, rare := strings.CutPrefix(shape[0], "?"); rare && random.IntN(10) > 0 {
		return drawCommand(random, shapes, names)
	} else if shape[0] = name; random.IntN(3000) == 0 {
		return []string{"DEL"}
	}
	for _, word := range shape {
		word, repeats := strings.CutPrefix(word, "+")
		times := 1
		if repeats {
			times = []int{1, 1, 2, 5, 20}[random.IntN(5)]
		}
		for _, kind := range slices.Repeat(strings.Split(word, ","), times) {
			switch n := random.IntN(names); kind {
			case "w":
				kind = strings.Repeat("x", n%7*(n%5/4)*9) + strconv.Itoa(n)
			case "s":
				kind = strconv.Itoa(n/3 - names/6)
			case "i":
				kind = strconv.Itoa(n - names/2)
			case "n":
				kind = strconv.Itoa(n % 5)
			}
			words = append(words, kind)
		}
	}
	return words
}

func unordered(words []string, v resp.Value) string {
	var lines []string
	if words[0] != "HGETALL" && words[0] != "SMEMBERS" {
		return fmt.Sprint(v)
	}
	for part := range slices.Chunk(v.Elems, len(words[0])%2+1) {
		lines = append(lines, fmt.Sprint(part))
	}
	return strings.Join(slices.Sorted(slices.Values(lines)), "")
}

func TestPagedCollectionsReplyAsFlatOnesDo(t *testing.T) {
	for seed := range 48 {
		random, names := rand.New(rand.NewPCG(uint64(seed), 1)), []int{8, 60, 600}[seed/4%3]
		sizes := []Sizes{TinySizes, {Large: 100, Page: 60, Whole: 400, Many: 10}}[seed/12%2]
		paged, flat, wasPaged := newLargeKey(sizes), newLargeKey(Sizes{Large: MaxValueBytes}), false
		for range 500 {
			words := drawCommand(random, pagedShapes[seed%4], names)
			got, want := paged.do(words...), flat.do(words...)
			if !Writes(Command(words...)) && random.IntN(2) == 0 {
				got = paged.doByExcerpt(t, words...)
			}
			if unordered(words, got) != unordered(words, want) || paged.state.Paged() && paged.state.Bytes() != len(collectionOf(flat.state.Type, flat.state.Value).body) {
				t.Fatalf("seed %d: %q gave %v, want %v", seed, words, got, want)
			}
			paged.check(t)
			wasPaged = wasPaged || paged.state.Paged()
		}
		if !wasPaged && sizes == TinySizes {
			t.Errorf("seed %d made no pages", seed)
		}
	}
}

func fill(k *largeKey, name string, size int) {
	for first := 0; first < size; first += 100 {
		words := []string{name}
		for i := first; i < min(first+100, size); i++ {
			if name == "ZADD" {
				words = append(words, strconv.Itoa(i*7919%1_000_003))
			}
			if words = append(words, fmt.Sprintf("m%012d", i)); name == "HSET" {
				words = append(words, "B0000000")
			}
		}
		k.do(words...)
	}
}

func TestAScanFindsEveryMemberThatStays(t *testing.T) {
	k, random := newLargeKey(TinySizes), rand.New(rand.NewPCG(1, 1))
	fill(k, "SADD", 500)
	found, steps := map[string]int{}, 0
	for cursor := "0"; steps == 0 || cursor != "0"; steps++ {
		reply := k.doByExcerpt(t, "SSCAN", cursor, "COUNT", "7")
		for _, member := range reply.Elems[1].Elems {
			found[string(member.Text)]++
		}
		cursor = string(reply.Elems[0].Text)
		for range 20 {
			k.do([]string{"SADD", "SREM"}[random.IntN(2)], strconv.Itoa(random.IntN(300)))
		}
	}
	for i := range 500 {
		if n := found[fmt.Sprintf("m%012d", i)]; n != 1 || steps < 50 {
			t.Fatalf("%d steps found member %d %d times", steps, i, n)
		}
	}
}

func TestPopsEmptyALargeSet(t *testing.T) {
	k, popped := newLargeKey(TinySizes), map[string]bool{}
	for fill(k, "SADD", 300); k.state.Found; k.check(t) {
		for _, member := range k.do("SPOP", "7").Elems {
			if popped[string(member.Text)] {
				t.Fatalf("%s was popped twice", member.Text)
			}
			popped[string(member.Text)] = true
		}
	}
	if len(popped) != 300 {
		t.Errorf("%d of 300 were popped", len(popped))
	}
}

func TestAChangeOfALargeCollectionWritesAFewPages(t *testing.T) {
	for name, change := range map[string]string{"HSET": "HSET m000000000007 B1", "ZADD": "ZINCRBY 500000 m000000000007", "RPUSH": "LSET 7 x", "SADD": "SADD new"} {
		k := newLargeKey(Sizes{})
		fill(k, name, 100_000)
		k.do(strings.Fields(change)...)
		if written := k.pager.bytes; written == 0 || written > 4<<10 || len(k.state.Value) > 32 {
			t.Errorf("%s wrote %d bytes in %d pages, and a head of %d", change, written, len(k.Pages()), len(k.state.Value))
		}
		k.check(t)
	}
}

func TestACommandPastTheLimitsOfALargeCollectionChangesNothing(t *testing.T) {
	k := newLargeKey(Sizes{})
	fill(k, "ZADD", 150_000)
	head := k.state.Value
	for command, want := range map[string]error{"ZRANGE 0 -1": errLargeRange, "ZREMRANGEBYRANK 0 50000": errManyEntries, "ZPOPMIN 100000": errLargeRange} {
		if got := k.do(strings.Fields(command)...); string(got.Text) != want.Error() || len(k.Pages()) > 0 || !bytes.Equal(k.state.Value, head) {
			t.Errorf("%s gave %.80q, and wrote %d pages", command, got.Text, len(k.Pages()))
		}
	}
	if got := k.do("ZREMRANGEBYRANK", "0", "-101"); got.Int != 149_900 || k.state.Paged() {
		t.Errorf("keeping the best hundred gave %v", got)
	}
}

// Whatever a collection of up to MaxValueBytes could do in one piece, it still can.
func TestAFullValueTakesCommandsOnAllItsEntries(t *testing.T) {
	k, add, remove := newLargeKey(Sizes{}), []string{"ZADD"}, []string{"ZREM"}
	for i := range 45_000 {
		if add = append(add, "1", fmt.Sprintf("m%012d", i)); i%2 == 0 {
			remove = append(remove, add[len(add)-1])
		}
	}
	fill(k, "ZADD", 45_000)
	all, scanned := k.doByExcerpt(t, "ZRANGE", "0", "-1"), k.doByExcerpt(t, "ZSCAN", "0")
	if len(all.Elems) != 45_000 || len(scanned.Elems[1].Elems) != 90_000 || k.do(add...).Kind == resp.Error || k.do(remove...).Int != 22_500 {
		t.Error("a command was refused")
	}
	k.check(t)
}

func TestAPageFromAfterItsHeadOrAMissingOneIsNeverShown(t *testing.T) {
	k := newLargeKey(TinySizes)
	fill(k, "HSET", 50)
	old := k.state
	k.do("HSET", "m000000000007", "new")
	written, now := k.Pages()[0].Name, k.state
	if k.state = old; string(k.do("HGET", "m000000000007").Text) != ErrTorn.Error() {
		t.Error("the old head showed a later page")
	}
	delete(k.pages, written)
	if k.state = now; string(k.do("HGETALL").Text) != ErrTorn.Error() || k.do("DEL").Int != 1 {
		t.Error("a missing page went unnoticed, or kept the key from being deleted")
	}
}

// A region that goes on from a backup may later be sent the pages that it had written after that.
func TestPagesOfAHistoryThatWasGivenUpAreNeverShown(t *testing.T) {
	k := newLargeKey(TinySizes)
	fill(k, "HSET", 50)
	backup, backupPages := k.state, maps.Clone(k.pages)
	k.do("HSET", "m000000000007", "given up")
	stray := k.Pages()[0]
	k.state, k.pages, k.lostAt = backup, backupPages, 1000
	for range 3 {
		k.do("HINCRBY", "other", "1")
	}
	if got := k.do("HGET", "m000000000007"); string(got.Text) != "B0000000" {
		t.Errorf("the backup's field is %q", got.Text)
	}
	if k.pages[stray.Name] = stray.Bytes; string(k.do("HGET", "m000000000007").Text) != ErrTorn.Error() {
		t.Error("the stray page was shown")
	}
}

func TestTheStoredFormsOfHeadsAndPagesNeverChange(t *testing.T) {
	k := newLargeKey(Sizes{Large: 4, Page: 4, Whole: 4, Many: 8})
	k.do("RPUSH", "a", "b", "c")
	got := fmt.Sprintf("%x", k.state.Value)
	for _, page := range k.Pages() {
		got += fmt.Sprintf(" %x=%x", page.Name.AppendKey(nil)[len(keyspace.ReservedPrefix):], page.Bytes)
	}
	const key = " 6700000000000000010000000000"
	if want := "0000000000000000010103030600030000" + key + "01=00010201610162" + key + "02=0001010163" + key + "03=0101020002010200020201"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

// No page may cause a panic or an endless walk.
func FuzzPages(f *testing.F) {
	f.Add(uint64(1), []byte{1, 1, 1, 0, 2, 1, 9})
	f.Fuzz(func(_ *testing.T, seed uint64, page []byte) {
		k, random := newLargeKey(TinySizes), rand.New(rand.NewPCG(seed, 1))
		for i := range 60 {
			if k.do(drawCommand(random, pagedShapes[seed%4], 40)...); i == 30 {
				k.pages[keyspace.PageName{Collection: k.names, Number: 1 + seed/4%16}] = page
			}
		}
	})
}

func BenchmarkPaged(b *testing.B) {
	for name, commands := range map[string][]string{"HSET": {"HGET @", "HSET @ #"}, "ZADD": {"ZINCRBY 1 @", "ZADD # @", "ZREVRANK @", "ZREVRANGE 0 9", "ZRANGE 0 40000 WITHSCORES"}} {
		const size = 1_000_000
		k := newLargeKey(Sizes{})
		fill(k, name, size)
		for _, command := range commands {
			b.Run(command, func(b *testing.B) {
				written := 0
				for b.Loop() {
					k.do(strings.Fields(strings.NewReplacer("@", fmt.Sprintf("m%012d", rand.IntN(size)), "#", strconv.Itoa(rand.IntN(size))).Replace(command))...)
					written += k.pager.bytes
				}
				b.ReportMetric(float64(written)/float64(b.N), "written/op")
			})
		}
	}
}
