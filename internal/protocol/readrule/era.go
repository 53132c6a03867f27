package readrule

import "github.com/waypoint-cache/waypoint/internal/shared/stamp"

// toHearOf returns the local time that a session of an era needs. Two replicas are told before any loss that hides
// values, so a peer's report from after the era's start has that news; see recovery/unheardloss.go.
func (st *Standing) toHearOf(era stamp.Time) stamp.Time {
	if era > st.Now { // to close a time that is still to come would put stamps ahead of the clocks
		return st.Now - toExtend
	}
	return era
}
