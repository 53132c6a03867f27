package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/waypoint-cache/waypoint/internal/shared/resp/rawresp"
)

// shortLease is the deadline of a write that is given up. It is less than the age from which nodes doubt any write.
const shortLease = 20 * time.Millisecond

// holdAfterGivingUp gives up a delete of a seat, takes the seat for good, and only then lets the delete's one copy
// arrive, in any region. That must not end the hold, so checkHolds judges it.
func (s *shopper) holdAfterGivingUp(key string) {
	name, id := s.name(key), rawresp.NewID(0)
	var made int64
	_, _ = fmt.Sscanf(id, "%d-", &made) // NewID has just written it
	id = fmt.Sprint(id, "-", shortLease.Milliseconds())
	delayed := pick([][]string{{"WP.DEL", name, s.tokenToSend(), "ID", id}, {"WP.DO", name, s.tokenToSend(), "ID", id, "GETDEL"}})

	c := s.begin(hold, key)
	s.token += fmt.Sprintf(".w-%d-1", made+shortLease.Microseconds())
	own := s.token
	s.decide(c, "SET", fmt.Sprint(c.ID), "NX", "GET")
	if !c.answered() || c.Number != 0 {
		if s.token == own {
			s.token = own[:strings.LastIndexByte(own, '.')] // the delete is never sent
		}
		return
	}
	worker := s.abroad()
	worker.try(delayed)
	again := worker.begin(hold, key)
	worker.decide(again, "SET", fmt.Sprint(again.ID), "NX", "GET")
}
