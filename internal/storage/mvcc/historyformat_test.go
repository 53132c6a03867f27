package mvcc

import (
	"reflect"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

func TestEveryPartOfAHistoryIsStored(t *testing.T) {
	at := longAgo
	next := func() stamp.Time { at++; return at }
	version := func() stamp.Version { return stamp.Version{Time: next(), Rand: uint64(next())} }
	dots := func() (d stamp.Dots) { d.Raise(stamp.Log(next()%stamp.MaxLogs), next()); return d }
	want := history{
		self{stamp.Version{}, Miss{Version: version(), Replaced: version(), Seen: dots(), Through: next(), Floor: next()}, next(), next(), digest{1, 2}, 3, true, next(), retiming{version(), next()}, Dates{version(), version(), version(), version(), version(), version()}, true},
		past{
			writes{version(), dots(), version(), dots(), dots()}, revisions{{4, next()}}, next(), rows{{5, next(), digest{6, 7}}},
			marks{{Mark{version(), 8}, 9, next()}}, aims{fillAim{version(), retiming{version(), next()}, next()}, absenceAim{next(), next()}}, oldTouch{next(), longAgo, 10}, version(), version(),
		},
	}
	want.version = want.miss.Version.Plus(11)
	r := Record{Version: want.version, Flags: Filled}
	r.History = want.appendTo(nil, &r)
	if got := historyOf(&r); !reflect.DeepEqual(*got, want) {
		t.Errorf("got\n%+v, want\n%+v", *got, want)
	}
}
