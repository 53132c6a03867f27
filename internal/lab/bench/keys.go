package bench

import (
	"fmt"
	"strconv"
)

// keyNames makes keys of about 30 bytes.
type keyNames struct {
	fares, trends, probes string
	// own has the names of a booking's keys by its Home.
	own map[string]*[slots]string
}

// ScopePrefix begins the carts and holds of the bookings that a scoped run begins in a region.
func ScopePrefix(region string) string { return "bench:" + region + ":" }

// fareSet names a run's fares and trends. A run that preloads its own has them to itself. Those of
// a preload with no run go by the seed alone, so that later runs with no preload find them.
func (c *Config) fareSet(run uint32) uint64 {
	if c.Duration == 0 || c.Preload == 0 || c.sharesFares {
		return c.Seed
	}
	return c.Seed ^ uint64(run)<<32
}

func newKeyNames(fareSet uint64, run uint32, regions []string) keyNames {
	k := keyNames{
		fares:  fmt.Sprintf("bench:%016x:fare:", fareSet),
		trends: fmt.Sprintf("bench:%016x:trend:", fareSet),
		probes: fmt.Sprintf("bench:%08x:probe:", run),
	}
	k.own = map[string]*[slots]string{"": ownNames("bench:", run)}
	for _, region := range regions {
		k.own[region] = ownNames(ScopePrefix(region), run)
	}
	return k
}

func ownNames(prefix string, run uint32) *[slots]string {
	var own [slots]string
	for slot := range own {
		own[slot] = fmt.Sprintf("%s%08x:hold%d:", prefix, run, slot)
	}
	own[cartSlot] = fmt.Sprintf("%s%08x:cart:", prefix, run)
	return &own
}

func key[N int | uint64](prefix string, n N) string {
	var room [64]byte
	return string(appendKey(room[:0], prefix, uint64(n)))
}

func appendKey(dst []byte, prefix string, n uint64) []byte {
	return strconv.AppendUint(append(dst, prefix...), n, 10)
}
