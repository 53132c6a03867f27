package decider

import (
	"bytes"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
	"github.com/waypoint-cache/waypoint/internal/protocol/wire"
)

func deciderWith(room nodeview.Room) *Decider {
	return &Decider{Config: Config{Env: &nodeview.View{ReplyRoom: room}}}
}

func longReply(text string) []byte { return append([]byte{'$'}, bytes.Repeat([]byte(text), 500)...) }

func TestOnlyTheCopyOfACallThatRanItIsGivenAReplyThatWasLeftOut(t *testing.T) {
	for _, room := range []nodeview.Room{nodeview.LittleRoom, nodeview.OverBudget, nodeview.Crowding, nodeview.NoRoom} {
		d, ran := deciderWith(room), &call{reply: longReply("job 1")}
		ran.Unnamed = true
		kept, fits := d.keep(ran, len(ran.reply), new(batch))
		if !fits || len(kept) >= longReplyBytes || kept[0] != digestKind {
			t.Fatalf("with room %d, a plain pop keeps %d bytes, and fits: %v", room, len(kept), fits)
		}
		if reply, outcome, _ := d.replyOf(kept, ran); outcome != wire.OK || !bytes.Equal(reply, ran.reply) {
			t.Errorf("the call itself got outcome %d, and %.12q", outcome, reply)
		}
		for _, other := range []*call{{}, {reply: longReply("job 2")}} {
			if reply, outcome, _ := d.replyOf(kept, other); outcome != wire.Undecided {
				t.Errorf("another copy got outcome %d, and %.12q", outcome, reply)
			}
		}
	}
}

func TestAResendGetsAReplyThatWasCompressed(t *testing.T) {
	d, ran := deciderWith(nodeview.OverBudget), &call{reply: longReply("job 1")}
	kept, fits := d.keep(ran, len(ran.reply), new(batch))
	if !fits || kept[0] != packedKind {
		t.Fatalf("a pop keeps %.12q, and fits: %v", kept, fits)
	}
	if reply, outcome, _ := d.replyOf(kept, new(call)); outcome != wire.OK || !bytes.Equal(reply, ran.reply) {
		t.Errorf("its resend got outcome %d, and %.12q", outcome, reply)
	}
}
