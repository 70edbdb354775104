package client

// A sentCalls holds the copies that a stream has yet to answer, by their ids. Ids rise, and most are answered in about that
// order, so they lie side by side in pages. In a map, each would cost two misses of the cache.
type sentCalls struct {
	pages  map[uint64]*sentPage
	recent *sentPage
	spare  []*sentPage
}

const sentPerPage, maxSparePages = 16, 64

type sentPage struct {
	number   uint64
	count    int
	sendings [sentPerPage]sending
}

func (s *sentCalls) page(id uint64) *sentPage {
	if s.recent == nil || s.recent.number != id/sentPerPage {
		s.recent = s.pages[id/sentPerPage]
	}
	return s.recent
}

// get returns one without a call if there is none.
func (s *sentCalls) get(id uint64) sending {
	if p := s.page(id); p != nil {
		return p.sendings[id%sentPerPage]
	}
	return sending{}
}

// add takes one with a new id.
func (s *sentCalls) add(sent sending) {
	p := s.page(sent.id)
	if p == nil {
		if last := len(s.spare) - 1; last >= 0 {
			p, s.spare = s.spare[last], s.spare[:last]
		} else {
			p = new(sentPage)
		}
		if s.pages == nil {
			s.pages = map[uint64]*sentPage{}
		}
		p.number = sent.id / sentPerPage
		s.pages[p.number], s.recent = p, p
	}
	p.sendings[sent.id%sentPerPage] = sent
	p.count++
}

func (s *sentCalls) remove(id uint64) {
	p := s.page(id)
	if p == nil || p.sendings[id%sentPerPage].call == nil {
		return
	}
	p.sendings[id%sentPerPage] = sending{}
	if p.count--; p.count > 0 {
		return
	}
	delete(s.pages, p.number)
	if s.recent = nil; len(s.spare) < maxSparePages {
		s.spare = append(s.spare, p)
	}
}

// all yields them in any order. They may be removed meanwhile.
func (s *sentCalls) all(yield func(uint64, sending) bool) {
	for _, p := range s.pages {
		for i := range p.sendings {
			if sent := p.sendings[i]; sent.call != nil && !yield(sent.id, sent) {
				return
			}
		}
	}
}
