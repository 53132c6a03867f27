package replica

import "testing"

func TestValuesThatArriveExpiredNeedRoomToo(t *testing.T) {
	s := nearlyFull()
	s.store.Horizon[s.home] = start + 10
	for _, key := range []string{"fare", "seat"} {
		e := remoteEntry(start+1, 0, bulkValueBytes)
		e.Expires = start + 2
		e.Own([]byte(key), e.Value)
		s.hold(e)
	}
	if s.spilled.Len() != 1 {
		t.Errorf("%d of two values were spilled, with room for one", s.spilled.Len())
	}
}
