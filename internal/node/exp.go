package node

import (
	"bytes"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

func init() {
	if os.Getenv("X_THP") == "" {
		return
	}
	go func() {
		for {
			p := uintptr(unsafe.Pointer(new([64]*byte)))
			keep = p
			b, _ := os.ReadFile("/proc/self/maps")
			for l := range bytes.Lines(b) {
				f := strings.Fields(string(l))
				a, c, _ := strings.Cut(f[0], "-")
				lo, _ := strconv.ParseUint(a, 16, 64)
				hi, _ := strconv.ParseUint(c, 16, 64)
				if len(f) == 5 && hi-lo >= 4<<20 && f[1] == "rw-p" {
					syscall.Syscall(syscall.SYS_MADVISE, uintptr(lo), uintptr(hi-lo), 14)
				}
			}
			time.Sleep(50 * time.Millisecond)
		}
	}()
}

var keep uintptr
