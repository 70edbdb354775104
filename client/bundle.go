package client

import (
	"github.com/quarrystone/tamp/internal/node/codec"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const maxBundled, maxBundledBytes = 256, 2 << 10

type plainToken struct {
	incarnation              uint32
	counter, table, revision uint64
}

// bundle makes one call of the queue's fresh commits for each shard. It takes the place of the first of them.
func (s *session) bundle() {
	var open [64]int // By shard, one more than a place in kept.
	kept := s.queue[:0]
	for _, c := range s.queue {
		if !c.mayBundle || c.over || c.isCopy || c.shard >= uint32(len(open)) {
			kept = append(kept, c)
			continue
		}
		c.mayBundle = false
		at := open[c.shard] - 1
		if at < 0 || kept[at].token.incarnation != c.token.incarnation || len(kept[at].members) == maxBundled {
			kept = append(kept, c)
			open[c.shard] = len(kept)
			continue
		}
		if first := kept[at]; first.members == nil {
			kept[at] = &call{kind: commitKind, hasShard: true, shard: c.shard, token: first.token, members: append(make([]*call, 0, 16), first)}
		}
		kept[at].members = append(kept[at].members, c)
	}
	clear(s.queue[len(kept):])
	s.queue = kept
	for _, b := range kept {
		if b.members != nil && b.encoded == nil {
			s.seal(b)
		}
	}
}

func (s *session) seal(b *call) {
	size := 32
	for _, c := range b.members {
		size += len(c.encoded)
	}
	b.encoded = codec.StartBundle(make([]byte, 0, size), &tampv1.Token{Incarnation: b.token.incarnation, Shard: b.shard, Counter: b.token.counter})
	for _, c := range b.members {
		b.encoded = codec.AddToBundle(b.encoded, int64(c.token.counter-b.token.counter), c.token.table, c.token.revision, c.encoded)
	}
	codec.EndBundle(b.encoded)
	b.answered = func(answer *tampv1.Answer) { s.unbundle(b, answer) }
}

// unbundle gives each commit its own verdict.
func (s *session) unbundle(b *call, whole *tampv1.Answer) {
	type answered struct {
		call   *call
		answer *tampv1.Answer
	}
	finals := make([]answered, 0, 32)
	s.mu.Lock()
	codec.EachAnswer(whole, len(b.members), func(i int, answer *tampv1.Answer) {
		c := b.members[i]
		if c.over {
			return
		}
		if c.resends, c.news = b.resends, b.news; answer == whole || !s.retry(c, answer) {
			c.over, finals = true, append(finals, answered{c, answer})
		}
	})
	s.mu.Unlock()
	for _, f := range finals {
		f.call.deliver(f.answer)
	}
}
