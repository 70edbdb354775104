//go:build !race

package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// The first this many bytes of the heap get huge pages. Go's records of them take a thousandth as much.
	maxHugeBytes = 8 << 30
	// The runtime clears the whole of a block if any page of it was used before, which makes it resident. So blocks are small.
	blockBytes = 8 << 20
)

// UseHugePages asks Linux to back the heap with huge pages, on machines that give them only on request. They spare
// the page faults of a growing heap and most misses of the TLB: see journal/apply-and-cache-misses.md.
// GODEBUG=disablethp=1 turns them off, as it does in any Go program.
//
// A request applies to a range of addresses, and is lost when the runtime maps that range. So this has the runtime
// map a large range at once, by allocating blocks that it never touches, and then frees them for the heap to use.
func UseHugePages() {
	onRequest := strings.Contains(setting("/sys/kernel/mm/transparent_hugepage/enabled"), "[madvise]")
	// Under strict accounting even untouched memory counts, and the runtime stops the program if it is refused.
	strict := setting("/proc/sys/vm/overcommit_memory") == "2"
	var addressSpace unix.Rlimit
	limited := unix.Getrlimit(unix.RLIMIT_AS, &addressSpace) != nil || addressSpace.Cur != unix.RLIM_INFINITY
	if !onRequest || strict || limited || strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") {
		return
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	blocks := make([][]byte, min(maxHugeBytes, Limit()/4)/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // Small pages work too.
	}
	runtime.KeepAlive(blocks) // A block that was freed early would be used again, and cleared.
}

// setting returns one of the kernel's, or "".
func setting(path string) string {
	text, _ := os.ReadFile(path) // A kernel may lack it.
	return strings.TrimSpace(string(text))
}
