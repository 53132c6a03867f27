package replica

import "github.com/waypoint-cache/waypoint/internal/storage/mvcc"

// standIn commits a version in the replica's own name, for reads of its key to
// show in place of one that they must not.
func (s *reads) standIn(original *mvcc.Entry) *mvcc.Entry {
	key := original.Key
	e := &mvcc.Entry{Deps: original.Deps, Record: original.Original()}
	e.Own(key, e.Value)
	if e.Flags == mvcc.Dead && e.Expires != 0 { // a result may overrule it by that time
		s.group.coordinateDated(e)
	} else {
		s.group.coordinate(e)
	}
	s.group.watch(e)
	if s.standIns == nil {
		s.standIns = map[string][]*mvcc.Entry{}
	}
	s.standIns[string(key)] = append(s.standIns[string(key)], e)
	return e
}

// standInFor returns the stand-in of an entry, if there is one.
func (s *reads) standInFor(original *mvcc.Entry) *mvcc.Entry {
	for _, e := range s.standIns[string(original.Key)] {
		if e.Repeats(original) {
			return e
		}
	}
	return nil
}

// retireStandIns forgets those that every read now finds by itself.
func (s *reads) retireStandIns() {
	for key, entries := range s.standIns {
		for len(entries) > 0 && entries[0].Safe != 0 && entries[0].Safe <= s.store.Horizon[s.home] {
			entries = entries[1:]
		}
		s.standIns[key] = entries
		if len(entries) == 0 {
			delete(s.standIns, key)
		}
	}
}
