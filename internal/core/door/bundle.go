package door

import "github.com/quarrystone/tamp/internal/wire"

// A bundle is one op, which has a range of the link's ids. Its caller gets one reply, once each of its results has one.

func (d *Door) forwardBundle(s *Session, call Call) {
	l, b := d.links[call.Shard], call.Bundle
	o := &op{id: l.finished + uint64(len(l.ops)) + 1, session: s, call: call.ID, askedAt: d.now, bundle: b}
	for _, p := range b.Parts {
		if p.Result == "" {
			l.ops = append(l.ops, nil)
		} else {
			l.ops, o.Request = append(l.ops, o), wire.Request{Result: p.Result, Owner: wire.CredentialOf(s.owner)}
			b.Open++
		}
	}
	if l.open += b.Open; b.Open == 0 {
		d.conclude(o, wire.Reply{Bundle: b})
		return
	}
	l.send(o)
}

func (d *Door) settlePart(l *link, o *op, reply wire.Reply) {
	b := o.bundle
	b.Parts[reply.ID-o.id], l.ops[reply.ID-l.finished-1] = wire.BundlePart{Reply: reply}, nil
	l.open--
	d.rationing.answered++
	d.commitTimes.Add(d.now - o.askedAt)
	if b.Open--; b.Open == 0 {
		l.remove(o)
		d.conclude(o, wire.Reply{Bundle: b})
	}
}

// openParts yields the ids and results that have no reply.
func (o *op) openParts(yield func(uint64, string) bool) {
	for i := range o.bundle.Parts {
		if result := o.bundle.Parts[i].Result; result != "" && !yield(o.id+uint64(i), result) {
			return
		}
	}
}
