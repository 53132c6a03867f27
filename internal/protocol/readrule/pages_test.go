package readrule

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/decider"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
	"github.com/waypoint-cache/waypoint/internal/shared/keyspace"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/storage/mvcc"
	"github.com/waypoint-cache/waypoint/internal/storage/slab"
	"github.com/waypoint-cache/waypoint/internal/storage/table"
)

var page = keyspace.PageName{Collection: 7, Number: 1}

// farBatch is a store in region 0, with some of region 1's batch number 5. That has changed a page, and depends on time 50.
type farBatch struct {
	*mvcc.Store
	Standing
	last stamp.Time
}

func newFarBatch() *farBatch {
	b := &farBatch{Store: mvcc.New(slab.NewOnHeap()), last: 100}
	b.Floor, b.Watermark = stamp.Vector{200, 200}, stamp.Vector{200, 200}
	b.Put(page.AppendKey(nil), mvcc.Record{Version: stamp.Version{Time: 10}, Value: []byte("old")})
	proposal := wire.Proposal{Results: []wire.KeyRecord{{Key: page.AppendKey(nil), Record: mvcc.Record{Version: stamp.Version{Time: 90}, Value: []byte("new")}}}}
	proposal.Number, proposal.Open = 5, true
	b.log(decider.ProposalKeys[1], mvcc.Record{Value: proposal.Append(nil)})
	head := mvcc.Record{Type: table.Hash, Value: keyspace.AppendHead(nil, page.Collection)}
	mvcc.SetDates(&head, mvcc.Dates{Together: stamp.Version{Time: 5, Rand: 1}})
	b.log([]byte("k"), head)
	return b
}

func (b *farBatch) log(key []byte, r mvcc.Record) {
	b.last++
	r.Version.Time = 90
	e := &mvcc.Entry{From: b.last, Safe: b.last, Deps: stamp.Vector{1: 50}, Origin: 1, Coordinator: 1, Seq: uint64(b.last), Record: r}
	e.Own(key, r.Value)
	b.Add(e)
}

// read returns the page, or "wait".
func (b *farBatch) read() string {
	rd, key := new(Reading), []byte("k")
	if rd.Open(&b.Standing, b.Store, (*onlooker)(rd), &wire.Request{Verb: wire.Read, Keys: [][]byte{key}}) != Open {
		return "not open"
	}
	if rd.Show(keyspace.Hash(key), key); !rd.Close() {
		return "wait"
	}
	return string(rd.Page(page))
}

func TestPagesOfAGoneRegionsLastBatchComeFromItsProposal(t *testing.T) {
	b := newFarBatch()
	if got := b.read(); got != "wait" {
		t.Errorf("a head with no receipts gave %q", got)
	}
	if b.Seals = (wire.Seals{Sealed: 1 << 1, Final: stamp.Vector{1: 200}}); b.read() != "new" {
		t.Errorf("once its region was gone, it gave %q", b.read())
	}
}

func TestPagesWaitForAReplicaThatIsBehindTheFloor(t *testing.T) {
	b := newFarBatch()
	b.log(page.AppendKey(nil), mvcc.Record{Value: []byte("new")})
	head, _ := b.Find(keyspace.Hash([]byte("k")), []byte("k"), &mvcc.Everything)
	batch, _ := decider.PublicationOf(&head)
	b.log(batch.ReceiptsKey(), mvcc.Record{})
	for watermark, want := range map[stamp.Time]string{49: "wait", 50: "new"} {
		if b.Watermark[1] = watermark; b.read() != want {
			t.Errorf("at the watermark %d it gave %q", watermark, b.read())
		}
	}
}
