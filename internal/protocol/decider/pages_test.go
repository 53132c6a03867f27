package decider

import (
	"fmt"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/keycmd"
	"github.com/waypoint-cache/waypoint/internal/shared/resp"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// afterALoss is a member whose shard has lost writes.
type afterALoss struct {
	*member
	at stamp.Time
}

func (m afterALoss) LostAt() stamp.Time { return m.at }

// decideOnPages takes a call as far as its publication.
func (m *member) decideOnPages(peer *member, words ...string) {
	m.Commands.Sizes = keycmd.TinySizes
	m.Take(0, m.group.request("list", keycmd.Command(words...), func(keycmd.Reply) {}))
	m.rounds(2, peer)
	m.act()
}

var longPush = func() []string {
	words := []string{"RPUSH"}
	for i := range 20 {
		words = append(words, fmt.Sprint("element ", i))
	}
	return words
}()

func TestPagesThatALossLeftOutOfTheirBatchAreWrittenAgain(t *testing.T) {
	g := newGroup(1)
	a, b, c := g.members[0], g.members[1], g.members[2]
	a.decideOnPages(c, longPush...)
	a.log = a.log[:5] // the claim, the proposal, the head and two pages
	for _, m := range []*member{b, c} {
		m.take(a, 5)
	}
	b.Replica = afterALoss{b, g.now}
	for range 2 { // it is halted, but sees to a proposal that has stood open
		g.now += 2 * finishAfter
		b.env.Now, b.env.Mono = g.now, g.now
		b.Tick()
	}
	b.rounds(4, c)

	head := b.Highest([]byte("list"))
	b.running.batch = new(batch)
	reply, _, _ := b.Commands.Run(nil, keycmd.Call{Command: keycmd.Command("LRANGE", "0", "-1"), Page: b.page}, keycmd.State{Found: true, Type: keycmd.List, Value: head.Value})
	if got := reply.Value(); got.Kind == resp.Error || len(got.Elems) != 20 {
		t.Errorf("the list has %d elements: %s", len(got.Elems), got.Text)
	}
}

func TestPagesOfAnEarlierDeciderAreInAHeadsPast(t *testing.T) {
	g := newGroup(1)
	a, b, c := g.members[0], g.members[1], g.members[2]
	a.decideOnPages(c, longPush...)
	a.collectFrom(c, len(a.log))
	b.take(a, uint64(len(a.log)))
	b.Replica = depsKeeper{b}
	b.decideOnPages(c, "LPOP")
	head, receipts := b.log[2], a.log[len(a.log)-2]
	if string(head.Key) != "list" || head.Deps[0] < receipts.From {
		t.Errorf("%q depends on %d, and the receipts before it are at %d", head.Key, head.Deps[0], receipts.From)
	}
}
