package sim

import (
	"testing"

	"github.com/waypoint-cache/waypoint/internal/protocol/nodeview"
)

// The first seeds seldom or never bring some features together, so these pick out seeds that do.
func TestSchedulesOfRareKinds(t *testing.T) {
	restores := func(p *plan) bool { return p.rollsBack }
	waitsForPasts := func(p *plan) bool { return !p.gentle() && !p.tuning.Has(nodeview.OverlookCuts) }
	for name, kind := range map[string]struct {
		opts  Options
		fits  func(*plan) bool
		quota int
	}{
		"scopes and decisions":    {Options{Scopes: true, Decisions: true}, func(*plan) bool { return true }, 60},
		"restores":                {Options{}, restores, 10},
		"restores with scopes":    {Options{Scopes: true}, restores, 10},
		"restores with decisions": {Options{Decisions: true}, restores, 10},
		"gentle":                  {Options{}, (*plan).gentle, 60},
		"gentle with scopes":      {Options{Scopes: true}, (*plan).gentle, 20},
		"gentle with decisions":   {Options{Decisions: true}, (*plan).gentle, 20},
		"homes":                   {Options{Homes: true}, func(*plan) bool { return true }, 150},
		"gentle with homes":       {Options{Homes: true}, (*plan).gentle, 20},
		"homes and scopes":        {Options{Homes: true, Scopes: true}, func(*plan) bool { return true }, 40},
		"visitors wait":           {Options{}, func(p *plan) bool { return waitsForPasts(p) && len(p.nodes) > 1 }, 100},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const unplayed = 1000 // by other tests
			for seed, played := uint64(unplayed), 0; played < kind.quota; seed++ {
				if !kind.fits(&newWorld(seed, kind.opts).plan) {
					continue
				}
				played++
				if result := Run(seed, kind.opts); result.Err != nil {
					t.Errorf("%v\nreplay: %s", result.Err, result.Replay())
				}
			}
		})
	}
}
