package bench

// A collection stalls the generator for some milliseconds, which would count as
// the cache's latency. Room for several seconds of garbage makes that rare.
const (
	ballastPerOpPerSecond = 4 << 10
	maxBallastBytes       = 2<<30 - 1
)

// ballast spaces collections out for as long as the caller keeps it alive. It is
// never touched, so it takes no memory itself.
func ballast(rate float64) []byte {
	return make([]byte, int(min(rate*ballastPerOpPerSecond, maxBallastBytes)))
}
