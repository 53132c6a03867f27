package wpgrpc

import (
	"testing"
	"time"
)

// SetTrailerPatience lasts until the test ends.
func SetTrailerPatience(t *testing.T, patience time.Duration) {
	old := trailerPatience
	trailerPatience = patience
	t.Cleanup(func() { trailerPatience = old })
}
