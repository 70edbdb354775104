package intake

import (
	"container/list"
	"sync"
	"time"
)

// A reader that has waited less than this is not yet slow.
const stallGrace = 250 * time.Millisecond

// Stalls bounds the memory of answers that wait for their readers. Past the limit, the client whose answers hold
// the most loses those that have waited longest.
type Stalls struct {
	Limit uint64

	mu      sync.Mutex
	bytes   uint64
	clients map[string]*stalledClient
}

type stalledClient struct {
	bytes   uint64
	waiting list.List // Of *stall, oldest first. It is never empty.
}

type stall struct {
	client string
	bytes  uint64
	since  time.Time
	end    func()
	place  *list.Element // Nil once it is removed.
}

// Watch runs a write that holds about so much memory. It may call end meanwhile, which must make the write fail, and not block.
func (s *Stalls) Watch(client string, bytes int, end, write func()) {
	w := &stall{client: client, bytes: uint64(bytes), since: time.Now(), end: end}
	s.mu.Lock()
	s.add(w)
	s.shed(s.Limit, stallGrace)
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.remove(w)
	}()
	write()
}

// EndOlderThan ends every write that has waited so long.
func (s *Stalls) EndOlderThan(age time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shed(0, age)
}

// shed counts only clients that have kept some write waiting for the age, so that one's burst ends nobody else's.
func (s *Stalls) shed(toBytes uint64, age time.Duration) {
	for now := time.Now(); s.bytes > toBytes; {
		var worst *stall
		var most, all uint64
		for _, c := range s.clients {
			if w := c.waiting.Front().Value.(*stall); now.Sub(w.since) >= age {
				if all += c.bytes; worst == nil || c.bytes > most || c.bytes == most && w.since.Before(worst.since) {
					worst, most = w, c.bytes
				}
			}
		}
		if all <= toBytes {
			return
		}
		s.remove(worst)
		worst.end()
	}
}

func (s *Stalls) add(w *stall) {
	if s.clients == nil {
		s.clients = map[string]*stalledClient{}
	}
	c := s.clients[w.client]
	if c == nil {
		c = &stalledClient{}
		s.clients[w.client] = c
	}
	w.place, c.bytes, s.bytes = c.waiting.PushBack(w), c.bytes+w.bytes, s.bytes+w.bytes
}

// remove may be repeated.
func (s *Stalls) remove(w *stall) {
	if w.place == nil {
		return
	}
	c := s.clients[w.client]
	if c.waiting.Remove(w.place); c.waiting.Len() == 0 {
		delete(s.clients, w.client)
	}
	w.place, c.bytes, s.bytes = nil, c.bytes-w.bytes, s.bytes-w.bytes
}
