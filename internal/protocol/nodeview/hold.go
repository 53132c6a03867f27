package nodeview

import (
	"github.com/waypoint-cache/waypoint/internal/protocol/topology"
	"github.com/waypoint-cache/waypoint/internal/shared/stamp"
)

// Hold keeps the floor behind the regional cut, for the regions of a scope that this one
// is outside of. No other region can pass on the scope's writes. So if one of its regions
// dies, the rest of them stay at what they had, and could never show anything that depends
// on a later time there. Sessions here must not have taken one on.
type Hold struct {
	// Regions has a bit for each such region, and At is how far the floor may go for it.
	Regions uint8
	At      stamp.Vector
}

// Floor returns how far other regions' writes are shown to a session that does not need them.
func (v *View) Floor() stamp.Vector {
	floor := v.Cut
	for r := range topology.RegionsIn(v.Hold.Regions &^ v.Sealed) {
		floor[r] = min(floor[r], v.Hold.At[r])
	}
	return floor
}
