package sim

import "time"

// paceEntries does what the node's flusher does: it lets all the shards that a server leads cut together.
func (s *server) paceEntries() {
	var waiting, inFlight int
	for _, h := range s.hosts {
		if h != nil {
			w, f := h.shard.Commands()
			waiting, inFlight = waiting+w, inFlight+f
		}
	}
	due, wakeAt := s.pacer.Cut(s.clock(), waiting, inFlight, s.door.Patient())
	if wakeAt != 0 {
		s.reach("an entry waits for its beat")
		s.wakeBy(&s.paceLoop, wakeAt)
	}
	for _, h := range s.hosts {
		if h == nil || !due {
			continue
		}
		if waiting, _ := h.shard.Commands(); waiting > 0 {
			h.shard.AllowCut()
			s.wake(&h.loop)
		}
	}
}

// wakeBy advances a loop by a time on the server's clock, unless that is 0.
func (s *server) wakeBy(l *loop, at time.Duration) {
	if at != 0 && (l.alarm <= s.clock() || at < l.alarm) {
		l.alarm = at
		s.after(at-s.clock(), func() { s.wake(l) })
	}
}
