package token

import (
	"errors"
	"strings"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
	"github.com/waypoint-cache/waypoint/internal/shared/testutil"
)

func TestEachUnansweredWriteLiesBelowTheNext(t *testing.T) {
	for _, id := range []stamp.Time{10, 999, 1000, 1003, 5000} {
		issued, last := (&Token{Cluster: 7, Now: 1000}).String(), stamp.Time(0)
		for text, i := issued, 0; i < 5; i++ {
			sent := testutil.Must(Parse([]byte(text)))
			sent.PassUnanswered()
			version := max(id, sent.Now+AboveToken)
			if version <= last {
				t.Errorf("with IDs of %d, %s gives %d after %d", id, text, version, last)
			}
			text, last = issued+"."+UnansweredIn(text, 7).Then(id).Text(7), version
		}
	}
}

func TestUnansweredWritesStayWithTheirCluster(t *testing.T) {
	own, part := &Token{Cluster: 7, Now: 9}, Unanswered{50, 2}
	got, others, err := ParseFor(7, []byte(Among+own.String()+"."+part.Text(8)))
	if err != nil || got != *own || string(others) != "."+part.Text(8) {
		t.Errorf("another cluster's gave %+v, %q, %v", got, others, err)
	}
	for _, text := range []string{part.Text(0), part.Text(7), Among + part.Text(0) + "." + (&Token{Cluster: 8}).String()} {
		if got, _, err := ParseFor(7, []byte(text)); err != nil || got.Unanswered != part {
			t.Errorf("%s gave %+v, %v", text, got, err)
		}
	}
	joined := own.String() + "." + part.Text(7)
	if got := testutil.Must(Parse([]byte(joined + "." + Unanswered{20, 1}.Text(0)))); got.String() != joined {
		t.Errorf("the merge is %s, and not %s", got.String(), joined)
	}
	for _, text := range []string{"w-", "w-5", "w-5-0", "w-05-1", "w-5-1-", "w-5-1-7", "w-5-16384", "w--5-1", "w-99999999999999999-1", "w-5-1-00000000"} {
		if _, err := Parse([]byte(text)); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

func TestALabelShowsOnlyOnATokenWithoutValues(t *testing.T) {
	const now = 1 << 50
	plain := (&Token{Cluster: 0xfedcba98}).String()
	for _, want := range []Token{{}, {Era: now}, {Restart: now}, {Bypass: Bypass{5, now}}, {Bypass: Bypass{Keys: 5}}, {Restart: now, Bypass: Bypass{5, now}}} {
		want.Cluster, want.Now = 0xfedcba98, now
		for _, want.Values = range []bool{false, true} {
			for _, want.Labelled = range []bool{false, true} {
				text := want.String()
				got, err := Parse([]byte(text))
				got.Labelled = want.Labelled
				if err != nil || got != want || strings.HasPrefix(text, "r") != (want.Labelled && !want.Values) || text[2:6] != plain[2:6] {
					t.Errorf("%s is %+v, %v; want %+v", text, got, err, want)
				}
				if undated := want.Bypass.Keys != 0 && want.Bypass.At == 0; undated && !HasBypass(text) {
					t.Errorf("%s hides a bypass that has no time", text)
				}
			}
		}
	}
}

func TestAppendLeavesItsBufferOnTheStack(t *testing.T) {
	allocations := testing.AllocsPerRun(10, func() {
		var buf [200]byte
		usual := Token{Cluster: 7, Now: 9}
		usual.Append(buf[:0])
	})
	if allocations != 0 {
		t.Errorf("it made %v allocations", allocations)
	}
}
