//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches the cache lines that hold some bytes at an offset from p. Go has no other way to this instruction.
//
//go:noescape
func lines(p unsafe.Pointer, offset, bytes uintptr)
