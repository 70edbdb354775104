// Package prefetch asks the processor to fetch memory that will soon be needed.
//
// A busy node's state is far larger than its caches, and a load that misses them takes as long as a thousand
// instructions. Code that follows pointers waits for each in turn. Code that names its addresses ahead of time waits
// for them all at once. A prefetch is only a hint: it changes no value, and no address can make it fail.
package prefetch

import "unsafe"

// Object fetches all of *p. The pointer may be nil.
func Object[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), 0, unsafe.Sizeof(*p))
	}
}

// Fields fetches the part of a struct from the start of one field to the end of a later one.
func Fields[First, Last any](first *First, last *Last) {
	lines(unsafe.Pointer(first), 0, uintptr(unsafe.Pointer(last))-uintptr(unsafe.Pointer(first))+unsafe.Sizeof(*last))
}

// Slice fetches a slice's elements.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), 0, uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// String fetches a string's bytes.
func String(s string) {
	if s != "" {
		lines(unsafe.Pointer(unsafe.StringData(s)), 0, uintptr(len(s)))
	}
}

// After fetches the bytes that follow a string, which is the contents of a buffer that is about to grow.
func After(s string, bytes int) {
	if s != "" {
		lines(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s)), uintptr(bytes))
	}
}
