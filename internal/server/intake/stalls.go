package intake

import (
	"container/list"
	"sync"
	"time"
)

// A reader that has waited less than this is not yet slow.
const stallGrace = 250 * time.Millisecond

// Stalls bounds the memory of answers that wait for their readers. Past the limit, those that have waited longest are ended.
type Stalls struct {
	Limit uint64

	mu      sync.Mutex
	bytes   uint64
	waiting list.List // Of *stall, oldest first.
}

type stall struct {
	bytes uint64
	since time.Time
	end   func()
}

// Watch runs a write that holds about so much memory. It may call end meanwhile, which must make the write fail, and not block.
func (s *Stalls) Watch(bytes int, end, write func()) {
	s.mu.Lock()
	e := s.waiting.PushBack(&stall{uint64(bytes), time.Now(), end})
	s.bytes += uint64(bytes)
	s.shed(s.Limit, stallGrace)
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.remove(e)
	}()
	write()
}

// EndOlderThan ends every write that has waited so long.
func (s *Stalls) EndOlderThan(age time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shed(0, age)
}

func (s *Stalls) shed(toBytes uint64, age time.Duration) {
	for s.bytes > toBytes && time.Since(s.waiting.Front().Value.(*stall).since) >= age {
		s.remove(s.waiting.Front()).end()
	}
}

// remove may be repeated.
func (s *Stalls) remove(e *list.Element) *stall {
	w := s.waiting.Remove(e).(*stall)
	s.bytes, w.bytes = s.bytes-w.bytes, 0
	return w
}
