package bench

import (
	"fmt"
	"strconv"
)

// keyNames makes keys of about 30 bytes. Fares and trends are named by the seed
// alone, so a later run with that seed finds them loaded.
type keyNames struct {
	fares, trends, probes string
	own                   [slots]string
}

func newKeyNames(seed uint64, run uint32) keyNames {
	k := keyNames{
		fares:  fmt.Sprintf("bench:%016x:fare:", seed),
		trends: fmt.Sprintf("bench:%016x:trend:", seed),
		probes: fmt.Sprintf("bench:%08x:probe:", run),
	}
	for slot := range k.own {
		k.own[slot] = fmt.Sprintf("bench:%08x:hold%d:", run, slot)
	}
	k.own[cartSlot] = fmt.Sprintf("bench:%08x:cart:", run)
	return k
}

func key[N int | uint64](prefix string, n N) string {
	var room [64]byte
	return string(appendKey(room[:0], prefix, uint64(n)))
}

func appendKey(dst []byte, prefix string, n uint64) []byte {
	return strconv.AppendUint(append(dst, prefix...), n, 10)
}
