package heap

import (
	"math"
	"os"
	"runtime/debug"
	"sync"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Limit returns the memory that this process may use: the least of the machine's, its cgroup's, its limit on
// data and GOMEMLIMIT.
var Limit = sync.OnceValue(func() uint64 {
	limit := uint64(math.MaxInt64)
	if os.Getenv("GOMEMLIMIT") != "" {
		limit = uint64(debug.SetMemoryLimit(-1))
	}
	for _, source := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup, fromDataLimit} {
		if bytes, err := source(); err == nil && bytes > 0 {
			limit = min(limit, bytes)
		}
	}
	return limit
})

// Usable is Limit, without what a limit on data counts though it holds nothing: threads' stacks, and the gaps in the heap.
var Usable = sync.OnceValue(func() uint64 {
	if data, err := fromDataLimit(); err == nil && data > 0 {
		return min(Limit(), data-min(data/4, 256<<20))
	}
	return Limit()
})

func fromDataLimit() (uint64, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_DATA, &limit)
	return limit.Cur, err
}
