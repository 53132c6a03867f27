//go:build node

package conformance

import (
	"maps"
	"slices"
	"testing"

	"github.com/waypoint-cache/waypoint/internal/lab/dev/devtest"
)

// javaLacks has the stories of each feature that docs/use/java.md lists as missing.
var javaLacks = map[string][]string{
	"using the cache while sending a stream": {
		"a streamed response covers its late calls in any region",
		"a streamed request covers its late calls",
		"a streamed page arrives whole, and its browser sees its writes",
		"a second fallback for a key ends a stream",
	},
	"warming": {
		"a load in a group replaces no Set",
		"warming loses to concurrent writes",
		"warming reads the primary",
		"warming loses to a delete on a slow clock",
		"a warmed row with no revision is followed by no older one",
		"warming replaces an invalidated row",
		"warming waits for its group's generation",
	},
	"several clusters": {
		"a forged cookie does no harm",
		"a task uses two clusters through one header",
		"what a sync leaves for other clusters ends no stream",
	},
	"a message with several stamps": {
		"a message takes the latest of its stamps",
		"a missing stamp voids no later one",
	},
	"a fake": {"a fake's decision shows only what its key depends on"},
}

func startJavaDriver(t *testing.T) string {
	return startService(t, devtest.CopyJava(t).Compile(t, "io.github.waypointcache.conformance.Driver", t.TempDir()))
}

func TestJavaPassesTheStoriesOfItsFeatures(t *testing.T) {
	driver := startJavaDriver(t)
	cluster := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	second := devtest.Start(t, devtest.Options{Regions: 2, NoRace: true})
	tellAll(t, cluster, second, driver, slices.Concat(slices.Collect(maps.Values(javaLacks))...))
}
