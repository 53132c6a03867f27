package observe

import (
	"strconv"
	"testing"
)

func TestOnlySoManyClientNamesAreToldApart(t *testing.T) {
	m := &Meter{observer: new(Observer)}
	m.SessionsStarted("", 3)
	for i := range 2 * maxClientNames {
		m.SessionsStarted(strconv.Itoa(i), 1)
	}
	got := m.observer.starters.read()
	if len(got) != maxClientNames+1 || got[unnamed].Started != 3 || got[others].Started != maxClientNames+1 {
		t.Errorf("%d names, with %v and %v", len(got), got[unnamed], got[others])
	}
}
