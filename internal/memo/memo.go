// Package memo keeps a fixed value that is costly to work out.
package memo

import (
	"sync"
	"sync/atomic"
)

// A Value is safe for concurrent use. Unlike sync.OnceValue it forgets a panic, since a read of the disk that
// failed may later succeed, and it does not keep alive what the work needs.
type Value[T any] struct {
	working sync.Mutex
	known   atomic.Bool
	value   T
}

// Get returns the result of the first work that has returned.
func (v *Value[T]) Get(work func() T) T {
	if v.known.Load() {
		return v.value
	}
	v.working.Lock()
	defer v.working.Unlock()
	if !v.known.Load() {
		v.value = work()
		v.known.Store(true)
	}
	return v.value
}
