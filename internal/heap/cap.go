package heap

import (
	"math"
	"os"
	"runtime/debug"
)

// Cap has the process collect garbage before it takes more than so much, until stop is called. It does nothing if GOMEMLIMIT is set.
func Cap(bytes uint64) (stop func()) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	before := debug.SetMemoryLimit(int64(min(bytes, math.MaxInt64)))
	return func() { debug.SetMemoryLimit(before) }
}
