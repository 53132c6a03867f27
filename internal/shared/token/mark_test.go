package token

import (
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

const someTime stamp.Time = 1_800_000_000_000_000

func FuzzMarks(f *testing.F) {
	for _, text := range []string{"open", "new.open-0000000701", "open-0000000702hq3-c.open.db-0000000000000001", "open-but-0000000700000009", "open-", "open-but-", "open-0000000000"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		rest, marks := CutMarks(text)
		if _, again := CutMarks(marks.JoinTo(New)); !again.Cover(marks) || !marks.Cover(again) {
			t.Fatalf("%v came back as %v", marks, again)
		}
		if _, err := Parse([]byte(rest)); err != nil {
			return
		}
		for part := range strings.SplitSeq(text, ".") {
			if m, ok := ParseMark(part); strings.HasPrefix(part, markWord) && (!ok || !marks.Cover(Marks{m})) {
				t.Fatalf("%q was dropped without an error", part)
			}
		}
	})
}

func TestJoinedMarksKeepTheEarlierEraAndKeepCookiesApart(t *testing.T) {
	old, later, cookie := Mark{Cluster: 7, Regions: 1}, Mark{Cluster: 7, Regions: 3, Era: someTime}, Mark{Cluster: 7, Regions: 4, Cookie: true}
	if got, want := (Marks{later}).With(old, cookie).JoinTo(New), "new.open-0000000703.open-0000000704-c"; got != want {
		t.Errorf("got %s; want %s", got, want)
	}
	if (Marks{cookie}).Cover(Marks{{Cluster: 7, Regions: 4}}) {
		t.Error("a mark that lapses stands for one that does not")
	}
}

func TestEachClusterResolvesEverywhereOnce(t *testing.T) {
	marks := Marks{Everywhere}
	for _, cluster := range []uint32{9, 3, 12, 5} {
		own, left := marks.Split(cluster)
		_, marks = CutMarks(left.JoinTo(New))
		if again, _ := marks.Split(cluster); len(own) != 1 || len(again) != 0 {
			t.Fatalf("cluster %d got %v, and then %v", cluster, own, again)
		}
		if renewed, _ := marks.With(Everywhere).Split(cluster); len(renewed) != 1 {
			t.Fatalf("cluster %d got %v after a renewal", cluster, renewed)
		}
	}
	if len(marks) != 0 {
		t.Errorf("%v is left after every cluster", marks)
	}
}

func TestATokenLeavesRoomForAMark(t *testing.T) {
	for _, era := range []stamp.Time{0, someTime - 1} {
		for restart, age := range map[stamp.Time]stamp.Time{0: someTime / 2, someTime - 1: 60 * stamp.Second} {
			full := Token{Cluster: 7, Era: era, Now: someTime}
			for r := range 6 {
				full.Cut[r] = someTime - age
			}
			full.Cross(restart)
			for i := range stamp.Time(MaxRecent) {
				full.Wrote(Write{Safe: someTime - age + 1 + i})
			}
			text := Marks{{Cluster: 7, Regions: 0x3f, Era: era, Cookie: true}}.JoinTo(full.String())
			rest, _ := CutMarks(text)
			if got, err := Parse([]byte(rest)); len(text) > 171 || err != nil || got.Past() != full.Past() {
				t.Errorf("%+v gave %d characters, and came back as %+v, %v", full, len(text), got, err)
			}
		}
	}
}

func TestADamagedMessageStampIsNotFound(t *testing.T) {
	want := MessageStamp{Cluster: 7, Time: someTime, Name: 1 << 63}
	text := want.Append(nil)
	if got, found := FindMessageStamp(7, text); !found || got != want {
		t.Fatalf("got %+v, %t", got, found)
	}
	for i := range text {
		text[i] ^= 1
		if got, found := FindMessageStamp(7, text); found {
			t.Errorf("%s gave %+v", text, got)
		}
		text[i] ^= 1
	}
}
